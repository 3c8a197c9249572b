# `--set` and `--if` read the same text differently

## How it showed
Independent tests of import and export, and of the clients, found that `--set 'a.s = x'` stored ` x`, and that `--if 'e.n!==1'` committed when `n` was 1.

## Cause
Three functions divided `NAME OP VALUE`, each in its own way.

## Fix
They are one, which drops the spaces around each part.

## Test
`crates/cli/src/calls/syntax.rs`: `the_same_text_has_the_same_name_and_value_in_every_command` and `what_is_not_understood_is_refused_by_every_command`.

## Cost
Spaces that matter need JSON's quotes, which a name may now have too.
