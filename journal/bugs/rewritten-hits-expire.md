# A search expires when its large hits are written again

## How it showed
An independent test of verdicts rewrote 1,000 hits with the same value of 9 KB. The searching transaction had no conflict, and was `expired`.

## Cause
Each suspect's last write is charged as copied before it is known to be a conflict, and 8 MiB of those end the check.

## Not fixed yet
Charging only conflicts is a small change. But it changes verdicts, so it must begin at one fold on every certifier, with the old rule kept for older folds. That was not built.

## Test
`large_hits_that_are_written_again_with_the_same_value_are_no_conflict`, in `crates/certifier/tests/stories/searches.rs`. It is expected to fail.
