# Some quoted phrases passed as words

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
`'frozen fish'`, `"frozen fish"?` and `"«frozen» fish"` found "fish not frozen".

## Cause
The list of marks lacked the single and full-width ones. Only three signs could follow a phrase, and a first word with two marks opened none.

## Fix
Any signs may stand around a phrase, and a word leaves a quote open if it has more marks before it than after. An apostrophe inside a word, or after a digit, closes nothing.

## Test
[`model.rs`](../../crates/model/tests/model.rs): `a_search_with_the_operators_of_a_search_engine_is_invalid`.

## Cost
About 20 lines. A text such as `'t Zandt owners' club` is refused, with advice.
