# The console showed 1.0 as 1

## How it showed
A trial of the console in a browser wrote 1.0, 2500.0 and -0.0. The history and the stream showed 1, 2500 and 0.

## Cause
Only a read's numbers kept their text. Stores were also compared through JavaScript's `Number`, so two that differed above 2^53 agreed.

## Fix
Any number in a call's answer keeps its text if parsing would change that, and stores are compared by text.

## Test
`test_values_that_differ_look_different_in_every_store` and `test_stores_that_differ_past_a_floats_precision_do_not_agree`, in `testing/interop/test_console.py`.

## Cost
None.
