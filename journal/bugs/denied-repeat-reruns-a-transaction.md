# A commit whose repeat is denied runs again

## How it showed
An independent attempt to break the clients' fixes had nginx repeat a commit just as its token expired. A deposit of 100 gave 200.

## Cause
[The check of a run that is denied](stale-run-fails-unchecked.md) saw the transaction's own commit, and took it for a stale read. It was never released.

## Fix
Python and Go check a commit that was invalid or denied only if that answer came through no HTTP proxy. An `unauthenticated` that came through one leaves doubt, as a refusal does.

## Test
`testing/interop/test_scenarios.py`, `test_a_commit_whose_repeat_fails_is_not_run_again`.

## Cost
Behind an HTTP proxy, a commit that a stale or pending value made invalid is reported as invalid, and not run again. Invalid reads are still checked.
