# A node that goes back to 0.2.0 beside a dead one waits for `vouch`

An independent attempt to break the fix for clones found it. That fix caused it.

## How it showed
One of three nodes was dead. Another was taken back to 0.2.0, and the region acked nothing until `meridian vouch`.

## Cause
A replica is sponsored only if it holds the same lock as its last process. This build saves the lock mixed into the disk's id, where 0.2.0 expects the id alone. So that takes its own disk for a copy.

## Not fixed yet
| option | why not |
|---|---|
| Sponsor it all the same. | Its claim is just that of a clone whose original runs on, and that loses commits. |
| Save no lock until `upgrade finish`. | A cluster that still writes edition 1 would sponsor clones again. |
| Save the lock in a field of its own. | 0.2.0 stops at a record that has more fields than it knows. |
| Hide the lock in the list of boots. | It changes what every replica saves, and the claims that they send. It is the one left to try. |

## Test
`a_survivor_that_goes_back_a_release_is_sponsored` in [`suspended.rs`](../../crates/replication/tests/replicas/suspended.rs) is expected to fail.
