# Archives that each have a bad object are not joined

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
A damaged archive is [replaced whole](last-copy-is-deleted.md), from a sound copy. If each copy has a different bad object, all are kept, and none is a donor.

Only one had to find its damage: it then read its siblings whole, and each stopped at its own bad object, and was set aside in turn.

## Fix
An archive that meets damage while it seeds a sibling only ends that transfer, and goes on serving. The sibling keeps what it has, gets past the bad object from another copy, and comes back for the rest.
Scrubbing finds the donor's damage as it would have anyway, and by then a whole copy exists.

## Test
`an_archive_is_seeded_from_copies_that_each_have_a_different_damaged_object`, in `crates/stores/tests/replica/replay.rs`.

## Cost
Damage that only a seeding has met is not logged or repaired until the scrubber or a query meets it.

## Not fixed yet
An import, and the base that a retention leaves, must come whole from one donor: copies cut those at different keys. `and_from_copies_that_each_have_a_different_damaged_object_of_the_import` is expected to fail.

A folder that has been set aside is no donor, even to its own successor. So the repair also stops if what is still running lacks a sound object: with only two copies, or if a second copy finds its damage before the first is whole.
Serving from such a folder would need a store that no log has confirmed, on disks and on S3. That was not built.
