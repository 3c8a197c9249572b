# A late delete took an object that the manifest listed

## How it showed

A save failed and left an orphan. A request to delete that timed out, and landed after the next save had written the
same name.

## Cause

Names were derived from contents, and S3 cannot fence a delete.

## Fix

On S3, every object, run of postings and page gets 64 random bits in its name, so no name is used twice. A copy that is
seeded names the files itself, for the same reason.

## Test

`crates/stores/src/s3/tests.rs`: `a_late_delete_of_an_orphan_takes_no_file_of_a_later_save` and
`a_late_delete_takes_no_file_of_a_later_seeding`.

## Cost

Names are 17 characters longer, and differ between copies. The `archive` format is now version 5.
