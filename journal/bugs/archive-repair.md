# Archives that each have a bad object are not joined

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
A damaged archive is [replaced whole](last-copy-is-deleted.md), from a sound copy. If each copy has a different bad object, all are kept, and none is a donor.

## Not fixed yet
Copies cut their objects at different positions, so a repair would have to fetch ranges of positions from damaged donors. It has not been tried.
A donor that finds damage also stops, and its node sets it aside, so it would first have to go on serving its sound objects.

## Test
`an_archive_is_seeded_from_copies_that_each_have_a_different_damaged_object`, in `crates/stores/tests/replica/replay.rs`, is expected to fail: the first donor stops at its bad object.
