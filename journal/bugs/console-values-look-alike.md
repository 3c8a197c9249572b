# Different values looked alike in the console

## How it showed
A trial of the console in a browser could not tell 12 from "12", or a removal from "null". Empty text was blank, and spaces were collapsed.

## Cause
All text was shown bare.

## Fix
Text is shown in JSON's quotes if it could be taken for anything else. The search takes it back in that form.

## Test
`test_values_that_differ_look_different_in_every_store`, in `testing/interop/test_console.py`.

## Cost
None.
