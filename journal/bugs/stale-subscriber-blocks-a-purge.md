# One subscriber, or frequent restarts, kept a purge from ending

## How it showed
An independent check of the promises had a subscriber retry an old position every 10 s. It got only `too_old`, and the purge had not ended after 400 s. With a restart every 20 s, it had not after 560 s.

## Cause
A replaced stream or index is kept until nobody has read it for a while. A refused watch counted as a read, and so did each start, and the wait had no limit.

## Fix
A watch from before the stream's floor does not count. Once a purge has begun, a retiring copy counts no more pages and no restart, and the steward does not wait for a silent one. So the wait is at most five minutes from the switch.
The rule is in the copy, because a limit in the steward would begin again whenever that restarted. The command now says when a watch or a search is what it waits for.

## Test
[`readers.rs`](../../crates/stores/src/replica/readers.rs): `a_watch_that_is_too_old_keeps_no_stream` and `neither_a_later_page_nor_a_restart_puts_a_purge_off`. [`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_restart_does_not_keep_the_old_index_from_a_purge`.

## Cost
During a purge, a search's later pages get `too_old` five minutes after the switch, or sooner if the old index restarts. A reshard still waits for its readers without limit.
