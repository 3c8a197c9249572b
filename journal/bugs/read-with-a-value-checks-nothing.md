# `--read` with a value checked nothing

## How it showed
An independent test of import and the command line took a held slot with `--read slot/8.holder=null@P`.

## Cause
That named an attribute `holder=null`, which nobody writes.

## Fix
`--read`, the source of `--copy`, and `--remove` refuse a field with an operator in it, unless it is in JSON's quotes.

## Test
`a_value_is_refused_where_only_a_name_is_taken`, in `crates/cli/src/calls/syntax.rs`.

## Cost
A key such as `day=1` needs quotes in a field, as it already did in `--if`. One that only ends in `=`, as base64 does, needs none.
