# A write with a reserved name landed after a later one of its call

## How it showed
An independent test of the upgrade to edition 4 sent two writes to one entity in one call, during a roll from 0.3.0. A new gateway refused the first for a reserved name, and ran the second. An old gateway then ran the resend of the first, which won.

## Cause
An invalid write is taken out of its run, and the later ones go on. That is safe only if no gateway would take it.

## Fix
A write that fails only the check of reserved names fails the call's later writes to that entity too.

## Test
[`http.rs`](../../crates/server/tests/http.rs): `no_write_passes_an_earlier_one_to_its_entity_that_has_a_reserved_name`.

## What remains
A write whose `settled_below` is above its own sequence is still passed by later ones. Its caller would have to change the request to make it run.
