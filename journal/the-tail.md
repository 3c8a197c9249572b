# What made the slowest transactions slow

**The problem.** At a tenth of peak the median cold transaction took the floor + 17 ms, and the p99 the
floor + 45 to 85. We had blamed the paces and the rounds, and did not know.

So each role now times the hops that begin and end with it (`meridian_hop_seconds`, from
[`hop.rs`](../crates/protocol/src/hop.rs)). Every figure here is **one run** of 12 s at `--scale 0.1`, in east,
on 32 hardware threads that were also compiling at low priority. The buckets are 25% wide, and the later two runs had a third of the data.
[Alternating runs](baseline.md) of the whole come later.

| mean / p99, in ms | at first | no huge pages | and the rest of this page |
|---|---|---|---|
| read | 1.8 / 10.4 | 1.4 / 3.6 | 1.3 / 2.8 |
| seal: waiting for a block | 1.4 / 9.1 | 1.5 / 12.8 | 1.4 / 3.5 |
| replicate that block | 2.5 / 17.7 | 2.2 / 11.9 | 1.1 / 4.0 |
| batches: a foreign block waits for them | 0.5 / 15.4 | 0.5 / 9.4 | 0.0 / 0.1 |
| fold: waiting for one | 1.7 / 4.3 | 1.7 / 4.3 | 1.9 / 4.4 |
| gate | 0.5 / 15.0 | 0.4 / 7.3 | 0.0 / 0.5 |
| vote | 3.0 / 18.6 | 2.6 / 12.8 | 1.4 / 5.3 |
| screen | 1.4 / 6.2 | 1.2 / 2.6 | 0.1 / 0.9 |
| **verdict**, at the gateway | **55.6 / 100** | **54.2 / 114** | **48.5 / 62** |

The paces had no tail at all. Two things outside the protocol had all of it.

## Huge pages

An eighth of the profile was the kernel zeroing 2 MB pages for the allocator, on the roles' own threads. On a
virtual machine the host must find that memory too, and a role stood still meanwhile: the p99.9 of a hub's turn was
5.5 ms, and of a stripe's 8.6. With small pages those are 1.3 and 1.5, for about the same CPU. Keeping freed memory,
with huge pages still on, changed nothing (4.0 and 6.1), because the faults came from growth. We do both now.

## Bursts on the disk

That left syncs with a p99.9 of 25 to 35 ms. A trace of the block layer showed every gap between flushes next to a
store saving 15 to 40 MB at once; and the three regions saved together, since they apply the same log. Stores now
write in small pieces, at scattered times. We first suspected the log's own engine and replaced it. That was
[worth having](log-engine.md), and did not move the tail.

The new log then brought a stall of its own, of 47 ms: to trim, each hub read one old record, and with it megabytes
of read-ahead that used to come from the page cache. A read now takes one record unless it goes on from another.

## Taking work off the path

- **A head start for batches.** A fold cannot be taken until its batches are synced abroad, so the slowest
  sync of any stripe held up every transaction. While there are transactions, a block now names only batches that
  were committed 6 ms ago. Updates pay those 6 ms, and have the larger budget.
- **Screening a fold before it commits.** The judge asks as soon as the fold is on its tape, so the screens answer
  while the voters sync. In the leader's region that hides the hop altogether. A screen must then be able to take
  back a fold that loses, which its [hash chains](../crates/certifier/src/recent/mod.rs) make a matter of popping links.
  The simulator catches a planted screen that keeps a wrong guess. It did not catch a real one, which an independent
  review found: two rival folds can have the same runs for a stripe and end at different positions, so a guess about the
  loser's *successor* lay among the winner's transactions. A unit test holds that now, and no scenario yet. It missed a real one, which a review found: rival
  folds can have the same runs for a stripe and end at different positions, so a guess about the loser's *successor*
  lay among the winner's transactions. A question now takes back any later guess that its probes could see.
- **Reading at what the store has.** A gateway hears of a position a few hops before the key-value store has applied
  it, so a read at the very latest always waited. A caller with a bookmark now reads at the store's position, which
  is at most 25 ms older. Hot entities are still read at the latest.
- **A shorter round for hubs** ([since removed](what-a-verdict-waits-for.md)). A verdict crosses a hub's thread seven times. Its round became 0.25 ms and not 1,
  which is most of the gain in `replicate` and `vote`, and costs about 0.6 cores among nine hubs.

## Paces and rounds

One run each at a quarter of peak, in east, on the shared machine.

| | cold p50 | cold p99 | cores |
|---|---|---|---|
| folds 4 ms, blocks 3, every other seat's round 1 | 54.6 | 64.4 | 12.9 |
| the shortest scheduler slices for hubs, writers and relays | 54.6 | 64.4 | 13.3 |
| rounds of 0.5 ms for gateways and key-value stores | 53.5 | 64.5 | 12.7 |
| folds 3 ms, blocks 2 | 55.2 | 66.4 | 13.3 |
| **folds 3 ms, gateways 0.5, stripes 2** (we kept 1.5) | 52.4 | 61.9 | 12.4 |

## Considered, and not built

Sealing each block just in time for the leader's next fold would make two waits one. But it needs a margin for
jitter, and a miss costs a whole pace: 2 ms + 1.5 on paper, against 3.3 now. Shipping a block before its own region
has committed it would save one more millisecond, and a fold could then name a block that its origin replaces.
