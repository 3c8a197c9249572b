# A late resend wrote a purged value into the log again

## How it showed
An independent test of the admitted faults resent a transaction whose id had been forgotten. It got `too_old`, and its value was in the hub's log. A test of erasure suspected the same of a proposal that is delayed on a link, with an erased value in its pre-read.

## Cause
Only the certifier knows what becomes of an id, so a proposal was logged whole before anybody looked.

## Fix
The hub that takes a proposal empties it, and gives it a deadline that has passed, if its pre-read is from before the purge, or if its stamp is and it can no longer run. The certifier looks at the id first, so the answer is the first outcome, `too_old` or `expired`.

The report advised doing this in the gateway. That would miss a proposal that had already left it.
We first emptied every proposal with such a stamp, as the report also advised. But a library uses a stamp for a minute, and a small cluster is purged in less, so an idle client's next transaction would have expired.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_resend_from_before_a_purge_logs_no_value`. The simulator's purges resend requests too. No test delays a proposal on its link for the length of a purge.

## Cost
An id with no stamp cannot be told from a new one, so its values are logged.
In a cluster that has been purged, the sequencer's leader parses each proposal three times on its way into a block, where it did so twice.
