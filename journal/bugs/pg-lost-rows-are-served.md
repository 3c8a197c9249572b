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

An independent review then showed that the fix let a replaced machine do harm. Having found damage, a node retried its
discard for ever, unfenced; when it reached the database again, it emptied the shard that its successor had repaired. A
discard now needs the lease and is tried once. If it fails, the copy is opened and checked again.

Damage that no trigger sees is [a bug of its own](pg-unseen-damage.md).

## Test

`crates/stores/tests/postgres/meddling.rs`: `rows_that_another_user_has_lost_or_changed_are_never_served`,
`unseen_damage_is_found_by_a_scrub_by_a_checkpoint_and_by_opening`,
`a_discarded_copy_keeps_its_rows_unread_until_they_are_replaced` and
`a_boot_that_found_damage_cannot_discard_what_another_has_repaired`.

## Cost

The server hashes each row as it is inserted, superseded and deleted: about 2 µs for a small row, on a busy machine.
Every reconnection reads the whole table before
the shard goes on, and each pass of the scrubber ends with one unthrottled statement that does the same.
