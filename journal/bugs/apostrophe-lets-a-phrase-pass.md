# An apostrophe let a phrase pass as words

## Who found it
An independent test of the later fixes after 0.4.0.

## How it showed
`"40' container"` found "a 20' container with 40 crates". Release 0.4.0 refused it.

## Cause
[The fix for single quotes](quoted-phrases-pass-as-words.md) let a single mark close a double one.

## Fix
The two kinds are counted apart.

## What is left
`'pier 40'` is still read as words, since its last mark may stand for feet.

## Test
[`model.rs`](../../crates/model/tests/model.rs): `a_search_with_the_operators_of_a_search_engine_is_invalid`.

## Cost
Three lines.
