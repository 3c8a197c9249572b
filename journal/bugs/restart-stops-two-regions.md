# With a region away and a machine dead, one restart stops all commits

## Who found it
An independent test of durability.

## How it showed
West was down, and east-1 dead. East-2 was restarted cleanly. East's own groups went on in 0.2 s, but nothing committed anywhere until `meridian vouch east`.

## Cause
The merger of several regions has no [suspensions](../second-restart.md), since the other regions register its voters. With one of them away they cannot.

## Not fixed yet
These were worked through on paper, and none was built.

| option | why not |
|---|---|
| Let the sequencer's sponsorship speak for the merger. | A hub that is suspended in its sequencer still counts in the merger. It and the restarted hub may have committed a fold without the sponsor. |
| Have a hub that its sequencer has registered count as vouched for. | That registration shows that it has caught up with the sequencer's log, and not that its disk was intact. |
| Give the merger suspensions of its own. | This should work. But a replica saves only one suspension, and a message says only whether its sender sponsors its receiver, so both need a new edition. The model needs suspensions among nine, beside a region that is put back. |

A second look found one more price. Sponsorship is what lets [a clone](clone-beside-a-dead-replica.md#what-is-left) lose a record. Among several regions no fold can go that way, just because their merger has none.

## Test
[`two_regions.rs`](../../testing/sim/src/progress/two_regions.rs): `a_hub_restarts_beside_a_dead_one` is expected to fail.
