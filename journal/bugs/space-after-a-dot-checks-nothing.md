# A space beside a field's dot checked nothing

## How it showed
An independent test of the command line committed over a held slot with `--if 'e. holder=null'`.

## Cause
That named the attribute ` holder`, which is always absent.

## Fix
Every option of `transact` refuses a field whose entity or attribute starts or ends with a space, also in brackets, unless it is in JSON's quotes. Trimming would be a guess: in `e.No. of items` the last dot is not the one meant.

## Test
`a_space_beside_a_fields_dot_is_refused_by_every_option`, in `crates/cli/src/calls/syntax.rs`.

## Cost
Such a name needs quotes.
