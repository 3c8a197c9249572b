# Go and Java never resent an id that was saved before the cluster was secured

## How it showed

An independent test of the client libraries secured a cluster as the runbook says, and resent four saved ids. Python and Rust got the first answers. An independent review had seen the difference.

## Cause

Go and Java compared the saved holder, which was empty, with the token's.

## Fix

An id with no holder may be resent with any token, as the cluster allows.

## Test

`test_an_id_that_was_saved_with_no_token_is_resent_with_one` in `testing/interop/test_doubt.py`.

## Cost

None.
