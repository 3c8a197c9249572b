# The benchmark passed when it could check little

## How it showed

[A run with a long cut](../reports/cut-one-machine-first.json) reported no breach and no error, though 58% of its answers could be checked only in part.

## Cause

Such answers were only counted, in a note.

## Fix

A run fails if they are over a tenth of all. That is of all kinds together, and most answers are acks. So a run can still pass with most of a rarer kind checked only in part:
[one](../reports/cut-0.1-machines-again.json) had 6.5% in all, and 91% of its searches. The report counts each kind, under `checker.unchecked`.

## Test

`a_run_whose_answers_could_not_be_checked_does_not_pass`, in `testing/lab/src/bench/report/tests.rs`.

## Cost

None.
