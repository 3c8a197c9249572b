# A token that may only read an entity makes up its pending values

## How it showed
An independent test of the guards put made-up values in `pending` conditions, with a token that could not write the entity. The writers' functions were shown them in 4 to 8% of their runs. Nothing committed on them.

## Cause
A chain takes a link's conditions as values that the link will leave, and any transaction with a `pending` condition on the hot attribute was a link.

## Fix
It is a link only if its token may write that entity. To require that it does write it would have made a chain wait for each honest caller who decides not to.

## Test
`only_a_caller_who_may_write_the_hot_entity_sends_links`, in `crates/roles/tests/gateway/turns.rs`.

## Cost
None of its own.
