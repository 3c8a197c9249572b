# A commit whose repeat is denied runs again

## How it showed
An independent attempt to break the clients' fixes had nginx repeat a commit just as its token expired. A deposit of 100 gave 200.

## Cause
[The check of a run that is denied](stale-run-fails-unchecked.md) saw the transaction's own commit, and took it for a stale read. It was never released.

## Fix
Python and Go check a commit that was invalid or denied only if that answer came through no HTTP proxy. An `unauthenticated` that came through one leaves doubt, as a refusal does.
That left a commit that a stale value had made invalid unchecked, behind a proxy. It is now checked if the error has [`in_every_send`](invalid-request-never-settles.md), since no repeat of it can have run.
A transaction that its token's prefixes forbid has that mark too, since a proxy repeats the same token. It ends no doubt about the library's own earlier sends, which may have had another. A search that is forbidden lacks it, since 0.2.0 allows that.

## Test
`testing/interop/test_scenarios.py`, `test_a_commit_whose_repeat_fails_is_not_run_again` and `test_so_is_one_whose_commit_an_http_proxy_passed_on`.

## Cost
None.
