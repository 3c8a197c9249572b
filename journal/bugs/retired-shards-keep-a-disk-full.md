# Old shards kept a disk full, and the new ones from saving

## How it showed
An independent test of the operator's tools filled a disk just after a reshard's switch. Writes were refused for good.

## Cause
The old set goes only once the new one has saved past the switch, and saving takes room.

## Fix
A key-value store or an index on a disk that is low on space need not save more, if no old copy has saved more than it or its region's archive has. At worst it is replayed.
Asking that both be refilled was tried first, and freed nothing: a store stops on a full disk, and is then never refilled.

A new stream or archive must also be known to be whole, so each store now reports whether its log has vouched for it, and still offers all that follows what it has saved. An independent review found that the first alone stays true of a stopped copy that the log has left behind. A stream is then excused as an index is.
An archive cannot be replayed, and is excused only if it has saved as much as every old copy.

## Test
`old_shards_make_room_for_new_ones_that_cannot_save_unless_they_alone_have_saved_more` and `an_old_archive_makes_room_for_a_new_one_that_cannot_save`, in `crates/steward/src/tests/waits.rs`.
`a_copy_on_a_full_disk_continues_in_the_log_only_until_that_is_trimmed_past_its_save`, in `crates/stores/tests/replica/refill.rs`.

## Cost
A crash in the next moments may cost a replay.

## Not fixed yet
An old set stays if it has saved more than both the new one and the serving archive: it may have what the log has trimmed. `and_so_does_one_that_was_the_last_to_save` is expected to fail.

Asking the stripes how far they have trimmed was considered. But a replica may have a trim under way, or take a neighbour's older word for what is stored, so its base can still move past the new set after it has answered.
