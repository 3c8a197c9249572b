# A transaction that is repeated without its stamp expires after a purge

An independent test of purges and reshards found it.

## How it showed
In a cluster that was once purged, a `meridian transact` whose request never arrived was repeated with its `--id` alone. It was `expired` each time. Nothing ran twice.

## Cause
The client replaces a lost stamp with one at position 0, and a hub emptied every transaction whose stamp was from before the purge.

## Fix
It needed none of its own. The fix for [an idle client's old stamp](resend-brings-purged-values-back.md) leaves a transaction whole if it can still run, and came just after the build that was tested.

## Test
[`test_a_transaction_that_is_repeated_without_its_stamp_runs_after_a_purge`](../../testing/interop/test_purged_copies.py).
