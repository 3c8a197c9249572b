# `write` kept quotes that `transact` drops

## How it showed
A lead from an independent test of the command line. `write '"k"'` wrote another entity than `transact` checks under that spelling.

## Cause
Keys, prefixes and attributes that are arguments by themselves did not go through the parser.

## Fix
They do, in `write`, `read`, `history`, `scan`, `search`, `watch`, `import` and `export`.

## Test
`crates/cli/tests/calls.rs`, `quotes_around_a_key_mean_the_same_in_every_command`.

## Cost
A key that has a quote must be a JSON string in every command.
