# An interrupted first backup of a trimmed archive starts over

## How it showed
An independent test of the operator's tools. The first backup of a cluster with a retention was killed near its end, and the next run copied everything again. Nothing is lost.

## Cause
A part of a base is the state at no position, so a recipient commits nothing until it has the whole base.

## Fix
A backup answers no queries, so it now commits each object of a base. Its next pull carries a fingerprint of that part: the base's position, and the checksum of the writes so far. A donor with the same goes on from there, and any other sends its own base whole.

Going on from any donor was turned down. Copies trim at different positions, so the start of one base need not fit the end of another.

## Test
`a_first_backup_goes_on_from_the_middle_of_a_trimmed_base`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
A manifest is written for each object of a base. It still starts over if the donor has trimmed again, or if the cluster writes edition 1.

## What is left
A donor that has trimmed again no longer has the rest of the old base. Its new one lacks the rows that were overwritten between the two, so the old start with the new end is the state at no position, unless every removal in between is kept.
A donor would have to hold an old base for a run that may never return. `it_goes_on_though_the_donor_has_trimmed_again` is expected to fail.
