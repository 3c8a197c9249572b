# With a region away and a machine dead, one restart stops all commits

## Who found it
An independent test of durability.

## How it showed
West was down, and east-1 dead. East-2 was restarted cleanly. East's own groups went on in 0.2 s, but nothing committed anywhere until `meridian vouch east`.

## Cause
The merger of several regions has no [suspensions](../second-restart.md), since the other regions register its voters. With one of them away they cannot.

## Not fixed yet
These were worked through on paper. Only the second was [built](#what-was-tried).

| option | why not |
|---|---|
| Let the sequencer's sponsorship speak for the merger. | A hub that is suspended in its sequencer still counts in the merger. It and the restarted hub may have committed a fold without the sponsor. |
| Have a hub that its sequencer has registered count as vouched for. | That registration shows that it has caught up with the sequencer's log, and not that its disk was intact. |
| Give the merger suspensions of its own. | This should work. But a replica saves only one suspension, and a message says only whether its sender sponsors its receiver, so both need a new edition. The model needs suspensions among nine, beside a region that is put back. |

A second look found one more price. Sponsorship is what lets [a clone](clone-beside-a-dead-replica.md#what-is-left) lose a record. Among several regions no fold can go that way, just because their merger has none.

## Test
[`two_regions.rs`](../../testing/sim/src/progress/two_regions.rs): `a_hub_restarts_beside_a_dead_one` is expected to fail.

## What was tried
The second option was built: a hub that its sequencer has registered beside a suspended member vouches for itself in the merger.
On real nodes, the case that showed the bug then committed 0.3 s after the restart, and the simulator's test passed.

It loses data. In the replicas' harness, two hubs of east and two of west commit a fold. West and one of those in east go away, and the other is put back to before the fold.
Without the word, central elects nobody. With it, central commits another record in that fold's place. It was not kept.

The attempt also showed that the test could not have passed. Its hub died in silence, so the sequencer had no suspension either; and its last probe reused an id.
It now closes the dead hub's connections, and checks that east acks a `regional` write before it asks central for a verdict.
