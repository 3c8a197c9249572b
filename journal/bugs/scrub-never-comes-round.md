# An archive's scrub never came round again

## How it showed

An independent review read it in the code, as a way for [bad sectors to gather in every copy](last-copy-is-deleted.md) unnoticed.

## Cause

A pass reads a megabyte a second. It went on into the files that were added meanwhile, so on an archive that grew faster it never ended, and no
object was read twice. And each began at the oldest object, so one that restarts kept cutting short never reached the later ones.

## Fix

A pass takes only as many files as there were when it began, and starts at one that is chosen by a hash of the saved watermark.

An independent review found that a growing archive's index and the pages of its manifest were still never read: the files were counted as one list, and new objects
pushed those past its end. Pages are otherwise read only at a start. Each list is now counted apart.

The rate is unchanged, so a pass over a terabyte takes twelve days. The other stores rewrite their files as they compact, and a pass there was already bounded.

## Test

`crates/stores/src/archive/tests.rs`: `a_scrub_comes_round_again_on_an_archive_that_grows_faster_than_it_reads`, `and_reaches_the_pages_of_its_manifest` and
`scrubs_that_restarts_cut_short_reach_a_late_object_in_the_end`.

## Cost

None.
