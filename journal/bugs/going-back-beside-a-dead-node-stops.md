# A node that goes back to 0.2.0 beside a dead one waits for `vouch`

An independent attempt to break the fix for clones found it. That fix caused it.

## How it showed
One of three nodes was dead. Another was taken back to 0.2.0, and the region acked nothing until `meridian vouch`.

## Cause
A replica is sponsored only if it holds the same lock as its last process. This build saves the lock mixed into the disk's id, where 0.2.0 expects the id alone. So that takes its own disk for a copy.

## Fix
The lock shows only that the last process sponsors nobody any more. A process that stops gracefully can say so itself. It gives up sponsoring for good, and then saves the disk's id alone, as 0.2.0 expects.
It hides the lock at the end of its list of boots, where this build finds it again. So this build still sponsors no snapshot of a stopped node that is put back with a reboot.

| option | why not |
|---|---|
| Sponsor it all the same, or always hide the lock. | Its claim is just that of a clone whose original runs on, and that loses commits. |
| Save no lock until `upgrade finish`. | A cluster that still writes edition 1 would sponsor clones again. |
| Save the lock in a field of its own. | 0.2.0 stops at a record that has more fields than it knows. |

A node that was *killed* must still wait. Its files are those of a clone taken at that moment, and 0.2.0 makes its claim from the files alone. Start it with this build, and stop it with `SIGTERM`; or run `vouch`.
A second reader found no way round that: whatever lets it go on lets that clone go on. `a_survivor_that_is_killed_and_goes_back_a_release_is_sponsored` is expected to fail.

## Test
`a_survivor_that_goes_back_a_release_is_sponsored` and the three after it, in [`suspended.rs`](../../crates/replication/tests/replicas/suspended.rs).
With the real 0.2.0 and one node dead, the other two went back, forward and back in turn, and acked after each of five steps. Before, the first step stopped the region.

## Cost
One small write for each group at a stop. A stopping node sponsors nobody while it saves its stores.
