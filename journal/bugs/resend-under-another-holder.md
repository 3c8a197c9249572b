# A resend ran again after the cluster was secured, or with another token

## How it showed

The runbook admitted the first: a request whose outcome was unknown when the cluster was secured ran again when it was settled. Reading the clients showed the second: after
`set_token` or `set_credentials` with another holder's token, they resent a request that might have run.

## Cause

An id belongs to its token's holder, so either change made it a new id.

## Fix

A dedup table that still has clients from before it was secured also looks among those, for the same request under the same name. A fingerprint no longer covers the holder.
Both clients remember the holder that first sent a request, and under any other they leave it `unknown`, to be settled with the right token.

An independent review found two ways past that. In Python, another thread could call `set_token` between the check and the send; a send now carries the token that was checked.
And a command could be repeated with its `--id` under another token; the id that it prints now has a hash of its holder.

## Test

`a_request_from_before_the_cluster_was_secured_is_recognised_with_a_token` in `crates/replication/tests/dedup.rs`;
`the_client_resends_a_request_in_doubt_only_as_the_holder_that_first_sent_it` in `crates/server/tests/auth/revocation.rs`; and
`test_a_request_in_doubt_is_not_resent_with_another_holders_token` in `testing/interop/test_resends.py`.
In the same file, `test_a_resend_keeps_its_token_though_another_thread_replaces_that`; and `a_command_that_is_repeated_with_another_holders_token_is_not_sent` in `crates/cli/tests/secured/rights.rs`.

## Cost

Fingerprints change, in version 6 of `records` and `checkpoints`. For 35 minutes after a cluster is secured, a client that takes an earlier client's name and a sequence that it had settled gets `too_old`.
