# A gateway with an empty disk left marks out of scans

## How it showed
An independent check of clients' records emptied a node of a cluster that had been upgraded from 0.3.0. For about a second its scans and snapshots lacked the marks of removed attributes, and it called an `as_of` invalid.

## Cause
The node went by the cluster file's edition until a hub's poll brought it the configuration.

## Fix
While its configuration lacks edition 3 and is not confirmed, a gateway makes a scan with marks wait, and answers a mark or an erasure `unavailable`.
The lease of searches was not enough by itself, since an unconfirmed gateway passes it while the log is under 5 s old.

## Test
[`marks.rs`](../../crates/roles/tests/gateway/marks.rs): `a_gateway_that_may_have_missed_an_upgrade_neither_drops_marks_nor_calls_them_invalid`.

## Cost
Those calls wait for one poll after a start, in a cluster that still writes edition 2.
