# A second operator becomes part of a value

## How it showed
An independent attempt to break the fixes of import found it. `--set 'x.com/?id=7.n=2'` wrote to the entity `x`, and `--if 'e.n!=1 && e.m!=2'` always held.

## Cause
All that followed the first operator was one string.

## Fix
After a field, a bare value that has `.NAME` and an operator is refused. Any other with `=`, `<` or `>` gets a note after `=`, and is refused in an inequality.

## Test
`crates/cli/src/calls/syntax.rs`, `a_second_operator_that_may_be_the_one_meant_is_refused`.

## Cost
Such values need quotes. A bare URL with a query, or padded Base64, gets a note.
