# An interrupted first backup of a trimmed archive started over

## How it showed
An independent test of the operator's tools. The first backup of a cluster with a retention was killed near its end, and the next run copied everything again. Nothing was lost.

## Cause
A part of a base is the state at no position, so a recipient committed nothing until it had the whole base.

## Fix
A backup answers no queries, so it commits each object of a base. The next run takes the rest from any donor, wherever that has trimmed.

The start of one base fits the rest of another, from the later of their ends on. A base keeps the last write of every cell, even one that unsets it, and each entity's last removal. So whatever the rest lacks has been replaced by a row that it has, and the same holds for the start.
The backup takes the later end, and makes its checksum up to the donor's. The two starts cannot be compared, so the log must confirm the backup's writes, and the end of its base.

The first fix went on only from a donor with the very same base. It guessed that a base drops removals, and that was wrong.

## Test
`a_first_backup_goes_on_from_the_middle_of_a_base_wherever_its_next_donor_has_trimmed`, in `crates/stores/src/archive/trim/tests.rs`, compares the result with an archive that has forgotten nothing.

## Cost
A manifest is written for each object of a base. Going on needs the log's quorum. The backup keeps the rows that the later base would have left out. A donor that runs 0.2.0, and whose base goes past what the backup has, still sends all of it.
