# Old shards kept a disk full, and the new ones from saving

## How it showed
An independent test of the operator's tools filled a disk just after a reshard's switch. Writes were refused for good.

## Cause
The old set goes only once the new one has saved past the switch, and saving takes room.

## Fix
A key-value store or an index on a disk that is low on space need not save more, if no old copy has saved more than it or its region's archive has. At worst it is replayed.
Asking that both be refilled was tried first, and freed nothing: a store stops on a full disk, and is then never refilled.

## Test
`old_shards_make_room_for_new_ones_that_cannot_save_unless_they_alone_have_saved_more`, in `crates/steward/src/tests/waits.rs`.

## Cost
A crash in the next moments may cost a replay.

## Not fixed yet
An old archive or stream stays, since nothing could rebuild it, and a stopped copy is not known to be whole. So does any old set that saved last: it may have what the log has trimmed.
`an_old_archive_makes_room_for_a_new_one_that_cannot_save` is expected to fail.
