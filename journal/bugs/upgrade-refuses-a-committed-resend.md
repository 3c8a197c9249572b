# The resend of a committed transaction was `invalid` after an upgrade

## How it showed
An independent test of the upgrade to edition 4 had 0.4.0 commit a transaction whose marks for one entity fall. This build refuses those, and so refused its resend.

## Cause
The check is newer than the request, and came before the table of ids was asked. [Reserved names](upgrade-disowns-a-committed-request.md) were the first case of this.

## Fix
Until an upgrade is finished, a transaction with an id that fails only such a check is looked up. The gateway proposes an empty one with the same id and fingerprint, whose deadline has passed.
Hubs of every release answer with the first outcome if there is one. Otherwise it expires, and the gateway gives the `invalid`.

## Test
[`stamps.rs`](../../crates/roles/tests/gateway/stamps.rs): `until_an_upgrade_is_finished_a_transaction_that_fails_only_a_later_check_gets_its_first_outcome`.

## What remains
After `upgrade finish` such a resend is `invalid` at once, without `in_every_send`. So is a plain write's at any time.
