# A copy that the log had left behind passed `/readyz`

## Who found it
An independent test of changing machines, as a lead from reading the code.

## How it showed
In a test of a store's replica. A copy that was held, or short of disk, still said that it was refilled after the log had been trimmed past it. An operator who went by the probe could then empty its only sound sibling.

## Cause
A copy reports one activity. Being stopped hid that it needed seeding, and readiness went by the activity.

## Fix
A stopped copy that needs seeding is not refilled.

## Test
[`refill.rs`](../../crates/stores/tests/replica/refill.rs): `a_stopped_copy_that_the_log_has_left_behind_is_not_refilled`.

## Cost
A rollout waits at a node whose disk has been full for longer than the log is kept.
