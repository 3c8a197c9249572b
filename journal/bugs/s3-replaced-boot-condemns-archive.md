# A replaced machine emptied its successor's archive

## How it showed

A node with its archive on S3 was paused and replaced. It woke, missed files that its successor had merged away, and
began a new, empty generation. The successor opened that at its next start.

## Cause

A missing file counted as damage whoever owned the copy, and setting a copy aside gave up whichever generation was then
the newest.

## Fix

- A missing or short file is damage only if the manifest is still this boot's. The manifest itself is never read back.
- Setting aside marks the generation that was opened, so doing it late or twice cannot harm a later one.
- It is tried only once, since a successor may seed that same generation again; after a failure the copy is checked afresh.
  An independent review found the endless retry. A marker that is delayed on its way can still give up a generation that
  was really damaged and has been repaired since. That costs a seeding, and deletes nothing.
- A copy on S3 or in PostgreSQL that has failed is opened again only once another node has written to it. A replaced
  machine gets no messages, so it does not take the copy back. Where all of the region's stripe is on the same node
  there is nobody to wait for, and the two machines can still take the copy from each other, which costs only time.

## Test

`crates/stores/src/s3/tests.rs`: `a_boot_that_has_been_replaced_does_not_take_a_merged_file_for_damage`,
`a_boot_that_is_replaced_as_it_opens_does_not_take_the_manifest_for_damage` and
`only_the_generation_that_was_found_damaged_is_set_aside`. `testing/interop/test_postgres.py`:
`test_a_machine_that_was_replaced_does_not_take_its_shard_back`. `testing/interop/test_s3.py`:
`test_a_copy_that_was_repaired_before_it_could_be_set_aside_is_kept`.

## Cost

One more request at each opening. A node that is cut off from all others does not reopen such a copy until it is back.
