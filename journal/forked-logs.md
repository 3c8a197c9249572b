# A fork that cannot be prevented is kept at home

**The problem.** Restore a whole region from backups, and start it while it is cut off. To itself it looks exactly
like a region that lost power during a cut, which has promised to go on giving regional acks. So it elects leaders,
and writes new blocks and batches under numbers that the other regions already hold. No rule can stop that and keep
the promise.

**What the rejoin did.** Folds name blocks, and blocks name batches, only by number.

| the new branch of a tape is | what happened |
|---|---|
| shorter than the copies abroad | Its leader stood down. But the region's judges and feeds still took folds and shares from abroad, and read the new records for the old: other verdicts, and other stores. |
| longer | The copies abroad went on from their old branch into the new one, and the merger folded it. Every region was then wrong. |

Its three hubs also voted in the merger again, with disks that had forgotten folds. We worked this out by reading. With
the new defence switched off, the simulator fails 11 of 160 disasters, each at the first forked record that is copied or folded.

## Options

We built only the one that we chose.

- *Name records by a hash,* in every fold and block. It costs every record something, at every holder, for ever. And a hub
  knows of batches only from its stripes' reports, so it would still vote for a fold that its stripes then cannot feed.
- *Mark the index at which a whole group restarted,* and send nothing past it abroad until nobody there has more. The mark
  must survive further restarts and be cleared by agreement, and a replica that misses the clearing cries fork for nothing.
- **Compare at every start** ([`fork_check.rs`](../crates/replication/src/group/fork_check.rs)). A replica that starts asks the
  holders abroad for the fingerprint of their last record, and holds it against its own. Until they agree it is as good as
  cut off: no records, offers or votes pass. Nothing is on a transaction's path, and nothing is sent once it is checked.

A neighbour that is checked passes that on, so a single restart waits only for its leader. Otherwise a replica waits for all six
holders, or for a second after two have answered, since promise 19 lets the other four be down. A replica that finds another
record under a committed number is *forked*. Its group never leads again, and `status` says to rebuild the region.

Backups of different machines are not of one moment, and that needed two more rules.

- A stripe may be older than its hubs, whose sealed blocks would then vouch for its new batches. So it does not stand until the
  sequencer's leader has said how far it is sealed. That prevents the fork even during a cut.
- A stripe may have lost only batches that were copied and never sealed. The hubs' own log then matches. So a hub is not
  checked until each of its stripes is.

**What we got wrong.** At first a blank hub of a destroyed region heard nothing from abroad. But its refusal to vote is what lets
the merger's other restarted voters vouch for themselves, and 5 of 150 disasters hung. It now still answers candidates.

**Simulated** ([`fork.rs`](../testing/sim/src/fork.rs)). Of 300 disasters, 40 were such restorations: 27 forks were found by comparing,
3 by being too short, and 10 were prevented. The other regions never stalled. The oracle is never told of a forked record, so
any that is copied, folded or fed fails the usual checks.

## What is still open

A region that restarts whole [now waits to be compared](bugs/restored-region-forks-log.md), so this arises only if an operator wrongly vouches for it.
The first two are now closed for [disks that are known to be copies](restored-regions.md), and a region of those does not fork at all.

- **If every copy that goes further than the backups is unreachable at the rejoin,** the region is believed. A fold that only it and
  those copies had voted for is then lost, global acks and all. This too cannot be told from a power loss with one region down,
  after which we promise to go on. It takes a restored region and a second failure elsewhere at once.
- A region that sealed nothing after its backups has no fork to find. Its three old votes in the merger are then trusted as after a power loss.
  A fold that only it and a second region held is lost, if the third still lacks that fold and stands for election before the second does.
  That takes all three restored hubs and two of the third's, which is one fewer than when votes were counted by heads. The third must have been
  behind since before the restoration, but the second need not be down: nine bare replicas, told that story, decided another record either way.
  Rebuilding a region, in place of restoring it, avoids this.
- The regional acks given on the fork are lost. A bookmark for one is refused only if its block's number is past the closing.
- A region that restarts whole stays out of the merger until each of its stripes has a replica that is checked.
