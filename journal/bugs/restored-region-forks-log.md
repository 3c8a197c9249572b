# A region that came back from snapshots could fork the log

## How it showed

West was cut off, and east and central committed a claim on a slot. East was put back from snapshots of its disks, started without `--restored`, and met west while
central was away. A second claim on the slot then committed too, and a `global` ack moved to another position. Central did not have to be away: a round trip of 1.8 s was enough.
An independent review found it.

## Cause

Such a region looks exactly like one that lost power, and promise 19 said that one goes on. So its three restarted hubs were a quorum of their region in the merger. Its own groups
elected leaders at once, and took the silence of every region but one for agreement. No rule can keep both that promise and promise 1, so promise 19 now has an exception.

## Fix

- **A region's own groups elect nobody after they have restarted whole,** until most of the holders in *each* other region have compared their copies
  ([`fork_check.rs`](../../crates/replication/src/group/fork_check.rs)). So it gives no `regional` ack on a fork either. A region that lacks anything stands still, and must be rebuilt.
- **In the merger, a region with no registered hub counts only beside every other region** ([`quorum.rs`](../../crates/replication/src/group/quorum.rs)). Its own log may match although it has forgotten folds.
- An empty hub used to prove every other disk good. Across regions that now takes an empty *region*, since one empty disk may stand beside two old ones.
- A replica that has heard that its group is checked forgets that if the speaker restarts before it has caught up. Otherwise the word outlived a region that was restored one machine after another.
- Snapshots of different machines are not of one moment. So a stripe waits for the sequencer's leader even when it has been compared, and a hub neither leads nor talks to other regions until
  its stripes hold what its blocks name. The new simulated runs found the second: such blocks were shipped, and stalled the merger.
- A holder that reaches a log's origin, and most of the holders in no other region, takes no more of that log ([`mirror.rs`](../../crates/replication/src/mirror.rs)). The comparison could miss what it alone had.
- A replica whose *uncommitted* record differs from a copy counts as old. No election will replace that record now, and `status` would have advised vouching.
- A gateway that ran on through the restoration kept its leaders' old terms, and never found the new leaders. It now forgets them when a [generation](lost-bookmark-honoured.md) begins.
- **Vouching** gives the old behaviour, for one boot. `meridian vouch REGION` does it, as `status` says, and so does `start --moved`. The sequencer's leader vouches for the stripes.
  Stripe replicas do not vouch for hubs: an independent review forked the log by having them out of touch while the hubs committed (`most_of_a_stripe_that_was_out_of_touch_does_not_vouch_for_hubs`). A cluster of one region needs nobody.

### One witness was not enough

An independent review of this fix forked the log in three ways. Each time a witness told the truth, but had missed what the region then lost. Each is a story in `restarts.rs`.

| how | now |
|---|---|
| A region was restored one machine after another. The first had been down, so its hub lacked nothing that it ever had, and was vouched for. That made the whole region count in the merger. | With no registered hub, *most* of a region's hubs must be vouched for. |
| A stripe replica that was cut off from before the snapshots vouched for three restored hubs. | [Stripe replicas no longer vouch for hubs](restarted-hubs-wait.md). Asking most of a stripe was not enough. |
| A hub that had been down passed its word to two restored sequencers, which sealed other blocks under used numbers. | The same: it had that word from the stripes. |

So a cut-off region also waits if two of its machines restart, and then the third before it has rejoined. Two old disks beside a running replica that lags are still believed. That is two bad disks in a group, which no promise
allows, and looks just like two restarts. The runbook says to stop all of a region before restoring any of it.

### What the comparison can miss

Promise 19 lets one holder in each region be down, so the comparison waits only for most. [The absent one may alone have newer records](restored-region-misses-a-copy.md). `--restored` waits for every holder.
And [hubs can vouch for stripes that have lost unsealed batches](vouched-stripes-ship-a-fork.md).

The comparison also assumed that no message outlives a restoration. One simulated run in 1,000 broke that, with a report that was 2.6 s late and reached a hub's next boot. The scenario's restoration was lengthened to 5 s, which hid it.
It takes 1 s again. 2,100 seeds then passed, but a story that delays the last messages of the lost branch stalled the region at once. A stripe's report, a seal and a sequencer's word now each name the boot that they are for, and `late_messages_from_a_lost_branch_neither_seal_nor_ack_anything` fails without that.

## Test

[`restarts.rs`](../../testing/sim/src/restarts.rs) in the simulator, first `a_verdict_survives_while_the_region_that_has_it_is_away`; [`restored.rs`](../../crates/replication/tests/replicas/restored.rs) and the model's
`nine_with_a_restored_region` for the quorum; `a_region_that_restarts_while_another_is_away_waits_and_status_names_the_command` in [`restoring.rs`](../../crates/cli/tests/processes/restoring.rs) on real processes.
Seeds from 240,000,000 on [restore a region without telling it](../../testing/sim/src/snapshots.rs), and catch the planted `TrustRestart`.

These demanded progress in just this case, and were replaced:

| test | now |
|---|---|
| the audit's `a_cut_off_region_loses_power_and_a_disk` | `status` must name the command, and no ack may be given. After the command it must cope alone, as before. |
| the simulator's fork scenario | An operator wrongly vouches for the region. The checks are the same. |
| two stories in `restored.rs`, which restarted two whole regions with the third away | They restart two hubs in each, which still shows what they were for. A new story restarts all six, and needs the word. |

The planted `KeepUnfoldedTail` was caught only if a kept tail happened to be voted for, and no longer by its seeds. The oracle now checks every hub's copies at every step, and catches it at once.

## Cost

**Availability.** A region that restarts whole while another is out of reach gives no acks, not even `regional` ones, until that one is back, is started empty, or the command is given. It may refuse reads too.
If the third region is the one away, nothing commits anywhere meanwhile. With every region in reach, its stripes and its sequencer elect one after the other, and a second later if a node elsewhere is down.
The `peer` format is now version 5.
