# A reshard brought back history that a retention had deleted

Two independent tests saw it, each in a cluster about a minute old, and neither traced it.

## How it showed

A history began with `forgotten`. After `reshard --archive` it was whole again. No answer was wrong, but with the retention lifted the history stayed for good.

## Cause

A new shard replayed the old ones only if the log had been trimmed. Otherwise it followed the log from its start, and never learned what they had forgotten.
Also, a trim showed in answers up to 20 s before it was saved, and a replay reads only what is saved.

## Fix

A new shard of the archive always begins with a replay or a sibling's checkpoint. A trim makes a save due at once.

Each copy still deletes by itself, as the manual says. A new shard has what its donor had, which may be more than another copy has.

## Test

`a_new_shard_of_the_archive_forgets_what_the_old_one_has_though_the_log_still_holds_it`, in `crates/stores/tests/replica/replay.rs`.

## Cost

One more save for each trim. A reshard in a cluster's first minute needs a running copy of each old shard, as any later one does.
