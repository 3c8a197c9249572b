# A mirror appended records of a lost branch that had arrived early

## How it showed
Seed 240000254 of the simulator broke "one order": a stripe replica in central held another record 7 of west's batches than west did. Changes elsewhere had redrawn the seeds, and the code at fault is also in 0.3.0.

## Cause
West's record 6 was lost on its way to central, and records 7 to 10 arrived, so the follower buffered them. West was then put back to older disks. It compared its log with central's, which ended at 5, found no fork, and wrote new records 6 and 7.
When the new 6 filled the gap, the follower appended the old 7 to 10 after it. Every message carries the fingerprint of the tape before it, but the mirror could not check that of an early message, and the buffer did not keep it.
The buffer asked only that the records came from the same source, which is not the same as the same branch.

## Fix
The buffer keeps each message's parent fingerprint, and drops the message if the records that filled the gap have another. Nothing changes when they agree, so no other seed is redrawn.

Clearing the buffer when the source restarts was turned down, since a late message of the old process can arrive after that.

## Test
`records_that_came_early_are_dropped_if_another_branch_fills_the_gap`, in `crates/replication/tests/replicas/following.rs`. The seed failed before the fix and passes with it, and it is in the sweep that CI runs.

## The rest of its kind
A second reader went through every other buffer of records. Verdict batches, commit batches and the feed carry their parent's hash, which is checked as each is used. Raft's waiting appends are for one boot, and a tape's read-ahead is emptied whenever records are replaced.

One more hole was found. A mirror compared a message's parent, and the records that it still held. If a fold had just made it skip past the first of them, it compared nothing, and appended the rest, which could be of the branch that it had dropped.
It now compares fingerprints at the last record that it already has, which is one rule in place of two. `records_that_begin_before_a_mirrors_base_must_still_continue_its_branch` failed before that.
