# A revoked token's writes took effect minutes later

## How it showed

A write and a transaction with a forged bookmark waited at a gateway. Their token was revoked, and 22 s later they overwrote the operator's repair.

## Cause

A token was checked only when its call was admitted. A call may then wait for two minutes: for a bookmark, for credit, for a store, for a turn or for a leader.

## Fix

A token can end only when the secrets change or the clock passes a second. Whenever either has happened, and before the gateway gets any other input, its host confirms the token
of every call (`Gateway::revoke`). One that has not been sent, in whatever stage, ends as `unauthenticated`. One that has been sent cannot be taken back: it has a second or two to learn its
outcome, and is then `unknown` and no longer resent. A call that has waited in the host's own queues is confirmed as it starts.

Also, a rejection or a decline, which may quote later values, is not shown to a token that has ended; and an administrator's order is confirmed again when its body ends.

## Test

- `crates/server/tests/auth/revocation.rs`: `a_write_that_waits_at_a_real_gateway_ends_with_its_token`, `a_transaction_that_outwaits_its_token_is_told_of_a_commit_but_shown_no_values`, `an_administrators_order_is_not_taken_if_it_ends_after_its_token`
- `crates/roles/tests/gateway/revocation.rs`: `what_waits_for_a_bookmark_or_a_leader_is_refused_and_never_sent`, `what_has_been_sent_is_unknown_and_is_not_resent_for_long`

## Cost

A secured gateway looks at each of its calls once a second. A slow write whose token expires under it is `unknown`, and must be settled with the next token.
