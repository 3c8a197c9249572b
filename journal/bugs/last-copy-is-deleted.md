# One flipped bit deleted the last copy of an archive

## How it showed
A node with the only archive found one bad row group, and deleted every object, since the folder was too large to keep.

## Cause
A damaged folder was deleted if it was larger than the disk's reserve, if another was set aside after it, or if the disk was low. Nothing asked whether another copy existed, or was sound.

## Fix
- **With no other copy, nothing is changed.** A damaged log stops the node. A damaged store stops alone, and `status` names it.
- **Otherwise the folder is renamed, and kept until a sound copy is known to exist** ([`damaged.rs`](../../crates/storage/src/damaged.rs), [`repair.rs`](../../crates/server/src/host/repair.rs)).
  The proof is that the role has been refilled. A second damage gets a second name.
- **If the disk cannot hold both,** that proof would never come. A store then asks a sibling for a digest, which reads its data, and waits until that sibling has also
  applied a new write, which shows that it is not stale. A replica is content that its group has a leader. An emptied replica has no vote, so that leader has a quorum of others, each of
  which read its whole log when it started. Deleting the folder then makes a damaged disk an empty one, and the promises allow for either.

An independent review found that a stream which had dropped old events refused that digest, so a full disk stayed full for ever. The digest now starts near the oldest event that is kept.

Not done: an archive is still replaced whole, and not object by object. [Copies with a different bad object each](archive-repair.md) are all kept.

## Test
[`last_copies.rs`](../../crates/cli/tests/processes/last_copies.rs): `a_damaged_store_with_no_other_copy_stops_alone_and_is_left_alone`, `a_damaged_log_with_no_other_replica_stops_its_node_and_is_left_alone` and
`damaged_folders_are_kept_on_a_full_disk_until_a_sound_copy_is_known`. `damaged.rs`: `only_the_folders_of_a_role_that_has_been_refilled_are_ever_deleted`.
`repair.rs`: `a_stream_that_has_dropped_old_events_is_sound_unless_it_is_stale_or_cannot_be_read`.

## Cost
A repair takes room for two copies, or else one digest on a sibling. The disk may be full until that digest ends, or in an idle cluster until the next write.
A single node's damaged store no longer refills itself, even while the log still has everything: the operator must move its folder away.
