# A copy that stopped inside an undated span refused later times

## Who found it
Its author, when the marks were built.

## How it showed
A backup or a seeding that had stopped after an undated entry refused times until the next entry, even once it had been extended.

## Cause
Marks were copied by position, and the mark that ends a span may repeat the position at which the copy stopped.

## Fix
A donor sends that mark first, once edition 3 is written.

## Test
[`archive/tests.rs`](../../crates/stores/src/archive/tests.rs): `an_undated_span_ends_there_in_a_copy_that_is_extended_from_inside_it`, which failed first.

## Cost
A donor reads one more file of dates for each extension.
