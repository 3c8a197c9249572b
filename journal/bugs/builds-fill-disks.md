# A build is not given up when it fills the disks

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Room for new shards is checked only when they are planned. If the disks fill later, the serving copies beside them stop too, and writes are refused.

## Fix
The steward abandons a build once one of its nodes has been low on space for `--repair-after`. That is the limit by which it was planned, and the time after which a dead node's roles are given up too.

## Test
`a_build_that_has_filled_the_disks_is_given_up` and `a_build_outlasts_disks_that_are_full_now_and_then`, in `crates/steward/src/tests/waits.rs`.

## Cost
The work is lost, even if something else filled the disk.
