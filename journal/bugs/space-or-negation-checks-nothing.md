# A list with spaces, or a `!`, checked nothing

## How it showed
An independent test of import and the command line committed with `--read 'e.a b@P'`, `--if '!e.a=null'` and `--remove e.a`.

## Cause
Each was a name that nobody writes.

## Fix
The first two are refused, unless they are in JSON's quotes. The third gets a note, since keys such as addresses have dots.

## Test
`nor_is_a_list_with_spaces_or_a_negation`, in `crates/cli/src/calls/syntax.rs`.

## Cost
In `--read`, a field with a space after a dot needs quotes. So does a key that starts with `!`, in any field.
