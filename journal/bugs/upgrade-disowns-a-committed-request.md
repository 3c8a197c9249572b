# The resend of a committed request was told that it had never run

## How it showed
An independent test of replicas committed a write to `_meridian/by` through a gateway of 0.3.0, and resent it to one of 0.4.0. The answer was `invalid`, with `in_every_send`.

## Cause
Every failed check of a request's content was called final, though this one was newer than the request.

## Fix
The validator tells the checks that every release has made from later ones, and only the first kind sets `in_every_send`. Comparing the validators and the limits of 953ad49e, 0.3.0 and 0.4.0 found one later check
that applies to a write or a transaction which an earlier release could run: that of reserved names. The others are of fields that those releases refuse, or of reads.

Until the upgrade is finished, a transaction [gets its first outcome](upgrade-refuses-a-committed-resend.md). Otherwise the resend is still `invalid`, which without the flag says nothing of an earlier send. The stream shows whether it ran.

## Test
[`stamps.rs`](../../crates/roles/tests/gateway/stamps.rs): `a_reserved_name_is_not_invalid_in_every_send_since_an_earlier_release_took_it`.

## Cost
If the first answer to such a request is lost, its outcome stays unknown, even in a cluster that never ran 0.3.0.
