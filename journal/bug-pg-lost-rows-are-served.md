# An emptied PostgreSQL table was served as the truth

## How it showed

After `TRUNCATE meridian.versions`, the view and the copy's reads went on from the old position with no rows. Only
`verify` noticed.

## Cause

Nothing tied the rows to the shard's header. The scrub checked only the `state` of the rows that were there.

## Fix

- The shard's row holds the XOR of a hash of every column of each of its rows, which changes in the same transaction as
  they do. It is verified at each opening, at the end of each scrub, and before the last chunk of a checkpoint. A
  mismatch is damage, and the shard is seeded again.
- A trigger on each table answers anybody else's write by revoking every shard's lease and position, in that same
  transaction. So neither SQL nor Meridian reads the altered rows, even while the node is down.
- A discarded shard keeps its rows, unread, until a sibling's or the log's replace them, since they may be the last
  copy.

Damage that no trigger sees, such as a page lost by the server's disk, can still be served until the next scrub ends or
the shard reconnects.

A read could only rule that out with a proof that a row is absent, such as a hash tree over the keys; and SQL's own
readers would not check one.

## Test

`crates/stores/tests/postgres/meddling.rs`: `rows_that_another_user_has_lost_or_changed_are_never_served`,
`unseen_damage_is_found_by_a_scrub_by_a_checkpoint_and_by_opening` and
`a_discarded_copy_keeps_its_rows_unread_until_they_are_replaced`.

`unseen_damage_is_not_served_before_a_scrub_finds_it` is expected to fail.

## Cost

The server hashes each row as it is inserted, superseded and deleted: about 2 µs for a small row, on a busy machine.
Every reconnection reads the whole table before
the shard goes on, and each pass of the scrubber ends with one unthrottled statement that does the same.
