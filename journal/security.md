# TLS, tokens and prefixes

**The problem.** Whoever could reach a port could read everything, give orders, or pose as a node. And with no
network at all, a web page could post to the demo, because the API takes any content type.

## Choices

These were settled by reasoning. The other options were not built, so they have no numbers.

| question | chosen | not chosen, and why |
|---|---|---|
| what a token is | signed with Ed25519; nodes hold the public key | A shared HMAC key lets any node make tokens. A table in the log needs the cluster up before its operator can be let in. |
| when it is checked | its signature once for a connection; its expiry and revocation at every call | Checking only at the start lets a watch outlive its token for ever. |
| revoking | a count for each holder, copied into its tokens | A time needs clocks that agree. A list of ids needs somebody to have kept them. |
| search | the index skips other keys before it cuts a page | Dropping hits at the gateway leaks: an empty page with a next one says that a hidden entity has those words. |
| a `from` target | the prefixes go into the log, and the judge holds the pointer to them | The gateway sees the pointer too early; its owner can move it before the commit. |
| a wider watch | refused | Narrowed silently, it would give a replica a part of the data that looks like the whole. |
| request ids | the holder's name goes in front | A hash would keep names short enough to need no allocation, but subscribers could not read them. |
| the peers' handshake | a hello in the clear, then TLS, then the hello again | With TLS first, the local relays could not tell whose link to delay or cut. |

A resend gets its first outcome, whatever its body says. So a weak token could have fetched the values in a
stronger one's rejection, if the two had one holder. Outcomes are therefore checked on the way out as well.

## Cost

`bench testing/workloads/peak.toml --scale 0.1 --data-scale 0.01 --duration 15`, with and without `--secure`, in turn. With it,
the load has a token for three prefixes. The disks were in memory, and **the machine was shared, with these runs at
the lowest priority**. Only the first pair had it fairly quiet throughout.

| run | server cores | cold p50 in east, west (ms) | cold p99 in east, west (ms) |
|---|---|---|---|
| plain | 7.74 | 50.6, 90.6 | 58.9, 98.0 |
| secured | 7.85 | 52.6, 92.5 | 65.2, 103.9 |
| plain | 7.26 | 50.7, 90.8 | 60.7, 103.2 |
| secured, starved | 0.57 | none | none |
| plain, starved | 4.51 | 95, 135 | 380, 464 |
| secured, starved | 5.31 | 605, 629 | none |

No run had a breach. One pair does not show that the cost is under 5%: cores rose by 1.4%, the median by 2 to 4% and
p99 by 6 to 11%, while two plain runs differed from each other by 6% in cores and up to 5% in p99. It needs a quiet machine.
Nor do the starved runs rule out that a secured cluster fares worse when it is short of CPU: a client that leaves a
silent gateway now costs the next one a handshake.

Later, on a quiet machine and on 4c186a8, with `--secure --watched`, which also scrapes every node and makes the console's call each second:

| run, of 20 s with a fiftieth of its data | server cores | cold p50 | cold p99 |
|---|---|---|---|
| plain | 8.6 | 50.5 / 50.4 / 90.2 | 56.6 / 56.4 / 103.6 |
| secured and watched | 10.0 | 50.9 / 50.7 / 90.8 | 56.3 / 55.2 / 101.2 |
| plain | 9.3 | 50.8 / 50.6 / 90.7 | 55.5 / 55.0 / 101.0 |
| secured and watched, with the host taking some time | 10.9 | 51.9 / 51.5 / 91.8 | 59.6 / 58.7 / 106.8 |

The median is 1 to 2% longer. The p99 is no longer in one pair, and 6 to 7% in the other. **The cores are 16 to 18% more.** Some of that is
the benchmark's own monitor, which makes 90 handshakes a second; we have not found how much.

`bench testing/workloads/ci.toml --secure`, with its eight faults, checked 24,117 answers and found no breach.

## What went wrong

The task that reloads secrets was first put on a runtime that only lends out threads, and never ran. Every unit test
passed. The test that revokes a token under a real node's open watch did not.

## Peers' bytes no longer reach `protobuf` 2

`raft` 0.7 brings `protobuf` 2.28, which RUSTSEC-2024-0437 lists for a crash by recursion. Its `prost-codec` feature would copy every record, and needs `protoc` to build.
So a group parses with `prost`, into structs that mirror the fields it sends, and still encodes with the library. The bytes on the wire are unchanged.
We could not trigger the crash: 2.28 also refused a million nested groups. So that test did not fail first.
