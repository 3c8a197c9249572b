# commits-collapse

## How it showed
At two to three times a cluster's capacity, commits fell from 6,900 a second to almost none, and could stay low for a minute after the load had dropped.

## Cause
Nothing limited how many light queries a gateway had at the stores, and their queues were in no signal. A get that was late was sent again to copy after copy, so the stores worked on duplicates
and on queries whose callers had given up. Reads that did return were old, and so needed a pre-read from the same queue.

## Fix
A gateway has at most 256 light queries at a key-value shard, and 64 at an index or archive shard (`gateway/slots.rs`). That covers pre-reads too. The rest wait at the gateway, where tokens take turns, and
within a token the newest goes first once there is a backlog. Each shard has its own slots, so one that is down holds up no other. A query whose position no copy has reached gives up its slot after a second.

Slots alone were not enough on real processes: a late query was still sent to every copy, and its duplicates stayed in their queues after its slot had gone to another. So while a shard's slots are exhausted,
a query stays for up to 2 s with a copy that is answering others, and one whose bookmark is ahead of the gateway waits its turn too.

The limit is for each gateway, so it protects a shard less well the more gateways ask it at once.

## Test
`crates/roles/tests/gateway/overload.rs`, `reads_and_pre_reads_go_on_at_the_stores_capacity_however_many_are_offered`.

## Cost
One gateway gets at most 256 answers from one shard in each round trip: 3,200 a second while it must use a copy that is 80 ms away.
