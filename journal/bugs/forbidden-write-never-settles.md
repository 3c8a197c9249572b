# One forbidden key and one lost answer left a call unknown for ever

## How it showed

An independent test of the client libraries lost one answer to a call of two writes, of which one was outside the token's prefix. All four libraries then said unknown at every resend.

## Cause

A denial never ended a doubt, since an earlier send might have had a stronger token.

## Fix

Each library notes whether every send that may have run had the same token. If so, `forbidden` ends the doubt about a plain write, and about a transaction if the error has `in_every_send`.

With a saved id it still cannot: any process may have sent the request, with any token of that holder. The call stays unknown, and its message has the denial. Gateways do not set `in_every_send` on a forbidden plain write, because Go and Java of 0.4.0 would believe that whatever the token.

## Test

The rows for `forbidden` in [the table](../../docs/internals/may-it-have-run.md), by `testing/interop/test_doubt.py`.

## Cost

One comparison of tokens for each resend.
