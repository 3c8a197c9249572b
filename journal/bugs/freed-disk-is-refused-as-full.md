# A disk that had been freed was refused as full

## How it showed
In seed 6005 of [the drill](../drill.md), `node remove` failed seven times in a healthy cluster: a node "has 0 to spare", though its disk had been freed.

## Cause
A node measured its free space together with its folders' sizes, every 10 s. Commands and stewards went by that, so they could also plan onto a disk that had just filled.

## Fix
Only the folders' sizes are kept. The free space is read for each report.

## Test
`a_disk_has_nothing_to_spare_as_soon_as_it_is_full_and_something_once_it_is_freed`, in `crates/cli/tests/processes/full_disks.rs`.

## Cost
None.
