# A link whose pending value was false could be rejected

## How it showed
An independent check of clients' records found 6,807 such rejections under load. Promise 7 says that such a transaction is `declined`, never `rejected`.

## Cause
The certifier returned for conflicts before it tested any condition.

## Fix
Under [rules 4](../rules-in-the-fold.md), a transaction that has conflicts and a false pending value is evaluated all the same, and is declined if it fails. Testing every condition first would have been simpler.
But callers believe that any other decline had fresh reads, and would have stopped retrying.

## Test
[`rules.rs`](../../crates/certifier/tests/stories/rules.rs): `a_false_pending_value_declines_a_transaction_whose_read_was_overtaken_too`. The certifier's twin and the simulator's oracle have the rule too.

## Cost
A rejection looks through the transaction's conditions once. Folds from before edition 4 keep their verdicts.
