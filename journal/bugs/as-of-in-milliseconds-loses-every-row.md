# Times in milliseconds lost every row of an import

## Who found it
An independent trial by a new user.

## How it showed
One file had RFC 3339 times, and the next had the same column in milliseconds, as pandas saves it. Every newer scan lost, and the command exited with 0.

## Cause
A time counts as its microseconds, and a number as itself.

## Fix
A number of 10 or 13 digits in the column of `--as-of` is a bad row, and so is a version among times. `--as-of-unit` says what the numbers count, or that they are to be kept as they are.

## What is left
A program that gives a library a number in the wrong unit cannot be told from one that gives a version.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): `test_a_time_in_another_unit_is_refused_until_that_is_named`, which failed first. `test_an_imported_row_replaces_nothing_newer` mixes both kinds on purpose, and now passes `--as-of-unit=none`.

## Cost
A feed whose marks have always been seconds or milliseconds must add `--as-of-unit none`.
