# A renewed token made a committed transaction "invalid in every send"

## How it showed
An independent test of import and the clients lost the answer to a transaction of nearly 2 MiB, and renewed its token with more prefixes. The resend was told that no send had taken effect.

## Cause
A transaction with a `from` carries its token's prefixes, and those counted towards its size.

## Fix
They do not count. A token has at most 4 KiB.

## Test
`crates/api/src/trust/rights.rs`, `the_largest_transaction_is_valid_whatever_its_tokens_prefixes`.

## Cost
A logged transaction may be 4 KiB larger. A gateway of 0.2.0 may call such a resend invalid, which ends no doubt.
