# Another client's text ends a search's pages early

## How it showed

After 4 s and 15 MB of another client's text, the second page of a search was `too_old`. The index is meant to keep 90
s.

## Cause

The index keeps its history in memory, where a new word may take fifty times its size. When that memory is nearly full
it flushes early, which drops the history. Nothing slows the writers.

## Not fixed yet

No fix was tried. The credit that [index-falls-behind](bug-index-falls-behind.md) needs would also serve here: the index
would report the rate at which it can hold 90 s of changes, and text would be paced to that. It would limit bulk loads
of text to about a hundred kilobytes a second for each shard. The alternative is to keep the older history on disk.

## Test

`crates/stores/tests/index/main.rs`: `a_search_can_be_paged_for_as_long_as_promised_whatever_text_others_write`, which
is expected to fail.

## Cost

None so far.
