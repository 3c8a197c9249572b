# A new index served without some entities

An independent test of the stores' answers found it.

## How it showed

After a retention or a daily base, and a reshard of the archive, a new text index gave 55,937 hits of 56,000. Only `verify` noticed.

## Cause

A row of overflowed postings holds a whole step, so a flush must not end within one. That held only because horizons usually end a batch. A replay's floor is a horizon too,
and it ends a batch only if it ends one of the donor's objects. After a reshard, or any change of donor, it need not. The rest of that step was then dropped with its row.

## Fix

The index remembers its overflowed steps until they expire, and ends a flush before any that it would cut. Cutting a replay's batches at the floor would not have been enough:
a later donor's floor can lie in a step that has already been applied. The other three stores keep a version or a row for each position, and a floor may lie anywhere.

**Indexes that are already spoiled.** Their rows look sound, since an entity with no terms is also what a removal leaves. But only one that has both overflowed and flushed
can be. Such an index now keeps a row that says how far its flushes are sound. One that lacks it is set aside as damaged when it is opened, and rebuilt.
A checkpoint that lacks it is refused, and the copy replays the archive instead. Release 0.2.0 ignores the row, and its own later flushes pass it, so going back and forth is safe.

| option | why not |
|---|---|
| Raise the index's format | Every index would be rebuilt, and only at `upgrade finish`, all at once. |
| Tell operators to run `verify` | Wrong answers would go on until they did. |

## Test

`every_kind_of_store_is_exact_wherever_its_replay_changes_donors`, in `crates/stores/src/archive/trim/tests.rs`. Its first drafts passed without the fix, because no flush ran to its end.
In `crates/stores/tests/replica/replay.rs`: `an_index_that_an_earlier_release_may_have_spoiled_does_not_open` and `the_archive_is_replayed_in_place_of_a_checkpoint_that_may_be_spoiled`.

## Cost

Any index of 0.2.0 that has ever outgrown its memory is rebuilt once, sound or not. After a restart, the overflow from before it is flushed only once all of it has expired.
