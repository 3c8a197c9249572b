# A quoted `--read` checks nothing

## How it showed
An independent attempt to break the fixes of import found it. `--read '"user/YQ==.n"@7'` checked another entity, so a stale transaction committed over an acked write.

## Cause
Only a name before an operator lost its quotes. `--read`, `--remove`, `--hit` and the source of `--copy` kept them as part of the key.

## Fix
One function reads every name in those options.

## Test
`crates/cli/src/calls/syntax.rs`, `quotes_around_a_name_mean_the_same_in_every_option`.

## Cost
A key that itself has quotes must be written there as a JSON string.
