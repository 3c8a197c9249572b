# The checker works in shares, and so on many machines

**The problem.** [The first checker](checking-every-answer.md) held the whole record in memory: 30.2 GiB for
the long cut, even after thinning its table of real time. The whole peak for five minutes is ten times the
quarter-scale run that took 10.5 GiB, and its load machines have 4 GiB a core.

## The options
Only the last was built.

- **Check while the load runs,** as the stream goes by. It must keep the state of every entity that was written,
  and every ack of a backlog until the rejoin: 50 million. It also takes cores from the run that it measures.
- **A denser record.** That buys a factor of two or three, once.
- **Deal the record out afterwards,** by entity and then by position, through files. A pile can as well go to
  another machine as to the disk, so one mechanism bounds memory and shares the work.

Nearly every promise is about one entity. Three things are not:

- **A verdict.** Each share testifies to what it knows of the fields that a transaction names, and the slice
  that holds the position judges from that.
- **A write whose target comes `from` another entity.** Replaying those in order would have needed one machine
  to see every such transaction. Instead a share believes the stream, and the slice holds what it believed against
  the rules and the state just before. That is an induction along the log, and needs no order among the shares.
- **The order of a backlog.** Each slice holds its regional acks against its requests exactly. Between slices
  only the last send and the first ack matter. So nothing is thinned: the test swaps every pair in a backlog.

A delivery spans dozens of shares, and mostly has nothing for any one. So deliveries are joined into runs, and a
share only counts: a write must have been shown once for each run that covers it.

## Measured
With `examples/scale.rs`, on four threads. Each is one run, with files in memory, on a shared machine whose load
average was near 100; so wall times mean little. The old figures are from the earlier entry.

| | exchanges | record | CPU time | peak memory |
|---|---|---|---|---|
| the long cut, before | 94 M | 9.5 GB | 703 s | 30.2 GiB |
| a tenth of it | 9.4 M | 0.9 GB | 83 s | 1.2 GiB |
| three tenths | 28 M | 2.8 GB | 223 s | 1.7 GiB |
| a quarter of peak, before | 13 M | 3.9 GB | 227 s | 10.5 GiB |
| two fifths of that | 5.2 M | 1.6 GB | 129 s | 1.0 GiB |

The spool is read backwards and cut short as it is dealt, so the last row never had more than 1.62 GB on disk.
The whole of the long cut has not been run.

On real processes, four benchmarks shared a 30 s run at scale 0.05 against nine nodes, one of which was killed from
outside. With an eighth of the entities sampled they checked 468,391 answers, left none unchecked, and had their
report 7 s after the load ended. All were on one machine; separate machines have not been tried.

## What it cost, and what is weak
- The CPU time is the same for the cut, and about 40% more for the peak.
- **Memory still grows with the busiest entity,** which cannot be split: that is the 0.5 GiB between the two cuts
  above, where one shipment takes about 3% of the writes. For the whole cut, expect about 3 GiB for it.
- Without a subscriber, a share cannot resolve another's `from`, and counts what depends on it as unchecked. Nor can
  it place a transaction that was never answered and that wrote nothing to it. The benchmark always has
  subscribers, and resends until it is answered. One share does neither, and is the twin in the tests.
- A breach of order now names the position that was overtaken, and not that position's exchange.
- Finding what a search missed makes every imported entity. That is what `--check-share` is for. (Each share also
  walked every key, [at first](cold-misses.md).)
  We first made the sample one range of buckets, which would have left most shards' reads unchecked.

The `scale` example has since been removed. Commit b5a9967 has it.
