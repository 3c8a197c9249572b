# Another client's text ends a search's pages early

## How it showed

After 4 s and 15 MB of another client's text, the second page of a search was `too_old`. The index is meant to keep 90 s.

## Cause

The index kept its history only in memory, where a new word may take fifty times its size. When that memory was nearly
full it flushed early, which dropped the history.

## Fix

Only history that has expired is ever flushed. A step of changes that may not fit in memory
[overflows](../../crates/stores/src/index/overflow.rs): it is written to disk blindly, as versioned rows. A column's terms at a
position come from its last change there, in memory or on disk, and otherwise from the pages. The usual flush takes both
into the pages, and compaction then drops the rows.

Pacing text to what memory can hold for 90 s would have limited bulk loads to about 100 KB a second.

## Test

- `crates/stores/tests/index/main.rs`: `a_search_can_be_paged_for_as_long_as_promised_whatever_text_others_write`. Also
  `short_of_memory_it_keeps_its_history_and_is_right_about_all_of_it`, which replaces a test that demanded the loss of history,
  and `and_with_changes_that_overflow_memory`.
- `crates/stores/tests/large.rs`: `a_search_is_paged_all_through_a_fold_that_is_larger_than_memory`.

## Cost

A new version of the index's format. While there is overflow, a search makes one more lookup for each term and each hit's
column, and the disk holds a row for each new word until it is flushed. A flush or a digest holds 16 bytes, outside the
budget, for each column of one zone that overflowed more than once.
