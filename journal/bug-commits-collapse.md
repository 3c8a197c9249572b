# commits-collapse

## How it showed
At two to three times a cluster's capacity, commits fell from 6,900 a second to almost none, and could stay low for a minute after the load had dropped.

## Cause
Nothing limited how many light queries a gateway had at the stores, and their queues were in no signal. A get that was late was sent again to copy after copy, so the stores worked on duplicates
and on queries whose callers had given up. Reads that did return were old, and so needed a pre-read from the same queue.

## Fixed in part
- A gateway has at most 256 light reads and 256 pre-reads at a key-value shard, and 64 queries at an index or archive shard (`gateway/slots.rs`). The rest wait at the gateway, where tokens take turns, and within
  a token the newest goes first. A shard that is down holds up no other, and a query whose position no copy has reached gives up its slot after a second.
- While a shard's slots are exhausted, a query stays for up to 2 s with a copy that is answering others. Without this, duplicates still filled the stores' queues.
- Reads that a working key-value shard cannot take wait in admission, and are refused with hints that spread them out. Without this, they all waited out their timeouts.

The stores' queues now stayed under 7,000, where they had reached 17,000. **But commits still fall far under a flood.** Nine nodes shared two cores of a busy machine:

| offered a second | commits before the flood | during it | afterwards, of 3,000 |
|---|---|---|---|
| 21,000 | 4,318 | 1,342 | 2,180 |
| 15,000 | 3,501 | 100 | 1,152 |

In two more runs nothing committed during the flood, but the generator was 5 s late, and the nodes nearly idle. Why it was late is not known.

## Not fixed yet
In the second run above each gateway had up to 14,000 calls in progress, and few of them in admission. Most likely, reads that take over 2 s need a pre-read, and nothing holds those back: they wait for slots until they time out.
Transactions that need a pre-read should wait in admission as reads do, without holding up those that need none. And the number of slots should follow the stores' latency, since a fixed one is too large for a starved store, or for many gateways.

## Test
`crates/roles/tests/gateway/overload.rs`: `reads_and_pre_reads_go_on_at_the_stores_capacity_however_many_are_offered` and `reads_that_the_stores_cannot_take_are_refused_and_told_to_spread_out`.
`transactions_whose_pre_reads_the_stores_cannot_take_are_refused_likewise` is expected to fail. No deterministic test shows the fall itself, which needs stores that lose their processor to the gateways.

## Cost
One gateway gets at most 256 answers from one shard in each round trip: 3,200 a second while it must use a copy that is 80 ms away. One overloaded key-value shard slows all of a gateway's reads.
