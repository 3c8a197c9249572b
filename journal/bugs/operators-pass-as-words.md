# Nine spellings of an operator were searched as plain words

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
`fish|timber`, `fro?en`, `frozen –fish`, `frozen,-fish` and phrases in other quotation marks got hits that their authors did not mean.

## Cause
[The refusal](../search-operators.md) knew only ASCII's signs and English quotation marks, in parts that were split at white space.

## Fix
Parts are also split at commas and semicolons. Any of Unicode's dashes excludes, and any paired quotation mark opens or closes a phrase. A `|` beside a word and a `?` inside one are operators.

## Test
[`model.rs`](../../crates/model/tests/model.rs): `a_search_with_the_operators_of_a_search_engine_is_invalid`, whose new cases failed first.

## Cost
Pasted text such as `a|b`, or a URL with a query, is now `invalid`. The error says what to leave out.
