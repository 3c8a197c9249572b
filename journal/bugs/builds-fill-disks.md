# A build is not given up when it fills the disks

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Room for new shards is checked only when they are planned. If the disks fill later, the serving copies beside them stop too, and writes are refused.

## Not fixed yet
The steward could abandon the set. It cannot yet tell a disk that a build has filled from one that is full for a moment, and giving up loses hours of work.

## Test
`a_build_that_has_filled_the_disks_is_given_up`, in `crates/steward/src/tests/waits.rs`, is expected to fail.
