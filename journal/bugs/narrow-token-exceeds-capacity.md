# A transaction's search misses what its token may not read

## How it showed
An independent test of the documented faults ran the guide's capacity recipe with a token for each depot's prefix. Four containers boarded a truck for two.

## Cause
The search was narrowed to the token's prefixes, as any other is. But a transaction relies on there being no other hit.

## Fix
A search for a transaction, and a transaction with one, are `forbidden` unless the token may read every key.

| other choice | why not |
|---|---|
| Refuse only if a hidden entity matches | The refusal would tell a token which values the hidden entities have. |
| Let the caller name a prefix | It is a new feature, in three interfaces and three libraries. |

The certifier still honours the prefixes in records that 0.2.0 logged.

## Test
`crates/api/src/trust/rights.rs`, `a_transactions_search_needs_the_right_to_read_every_key`. It replaces `a_transactions_search_covers_only_what_its_token_may_read`, which asserted the fault.

## Cost
A program that searches in transactions needs a token with `--read ''`, even if its prefixes covered every hit.
