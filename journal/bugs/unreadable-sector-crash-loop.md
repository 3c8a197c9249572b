# One unreadable sector stopped a node after every start

## How it showed
`EIO` on one cold object of an archive stopped the whole node, 12 s after each start. ZFS and btrfs report every bad checksum in that way.

## Cause
Any IO error counted as a failed disk, whether of a write or of a read, and the scrubber met it again each time.

## Fix
`EIO`, `EBADMSG`, `EUCLEAN` and `ENODATA` from opening, listing or reading count as damage, in logs, tables, archives and stamps. The role is refilled, and its folder
[is kept](last-copy-is-deleted.md) meanwhile. A failed write or sync still stops the node.

## Test
[`volume/mod.rs`](../../crates/storage/src/volume/mod.rs): `a_sector_that_cannot_be_read_is_damage_and_not_a_failed_disk`, with a real `EIO`.

## Cost
A read that fails only once now refills its role.
