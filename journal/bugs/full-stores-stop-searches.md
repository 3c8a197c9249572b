# Writes go on when no copy of a store has room, and then no search is answered

**Since [the one flow control](../reported-capacity.md):** fixed, in the first of the two ways below. Stores report once only their reserve is left, and go on applying until half of that has gone. A disk that something else fills at a stroke gives no such notice, so the second way has been built too: while a shard is full, gateways ask every copy how far it has come, and ask a recent read, search or history there.
A caller whose bookmark covers a later write is still refused, as promise 4 requires, and that stays a known issue. To end it, a full store would have to go on applying in memory, and not reopen.
`full_indexes_answer_a_search_whose_bookmark_covers_a_later_write`, in `crates/roles/tests/gateway/positions.rs`, is expected to fail.
The test of processes waits until writes are refused, so it skips the race. `full_indexes_answer_a_search_though_a_write_came_before_their_report`, in `crates/roles/tests/gateway/positions.rs`, has the state that the race leaves.
Its hub used to report the full shard without a grant, which no real hub does, so its gateway never heard. The rest of this page describes the code before it.

## How it showed

In an independent review, two floods filled the 1 GB node that held each region's only index and archive. Commits went on, but searches and histories got no answer
for 131 s, until the run ended, and watches stopped. That breaks promise 19, since every copy could be reached. Nothing was lost.

## Cause

A store with a [full disk](../full-disks.md) stops applying, and still answers at the positions that it has. But only logs report their room to
[the gateways](../../crates/roles/src/gateway/admission/disk_pressure.rs), so writes are taken for as long as the logs have any. A query with no `at` is asked at
[the region's head, or near it](../../crates/roles/src/gateway/calls/read/mod.rs). After one more write no copy has that position, so each such query waits out its timeout,
and is refused with "no copy of the store answered in time". A search needs every shard, so one full shard stops them all.

Writes are refused only later, once the log that is kept for those copies has reached its budget. With every copy of a key-value, index, archive or stream shard full, on disks of 256 MiB,
296 large writes were acked before that. Once there was room, the cluster was healthy within 4 s, every one of them was in its history, and `verify` agreed.

## Not fixed

The copies cannot apply what they have no room for, so either writes or fresh queries must stop. No fix has been built. There are two:

- **Refuse writes first.** Stores would report their room, and a gateway would refuse writes while every copy of some shard is into its reserve. They would then stay current, and queries would go on.
  But one full index would stop all writes sooner than promise 20 allows. And a backlog, or a compaction, can still take the rest of the reserve.
- **Answer from what the copies have.** A query with no `latest` would be asked at the position where they stopped, if that covers its bookmark. It would no longer be recent,
  and a client that has written or read anything newer would still be refused.

## Test

`searches_go_on_when_every_copy_of_an_index_has_a_full_disk`, in `crates/cli/tests/processes/full_disks.rs`, is expected to fail. It is written to accept either fix.

## Cost

None.

## What was tried
This is about the bookmark that covers a later write. Two changes were built.

- **The gateway asks where the copies have stopped, whatever the bookmark.** The expected failure passes, by an answer at 10 for a bookmark at 11. That breaks promise 4, and the test before it fails.
  The expected failure's stores never pass 10, so no change to the gateway alone can pass it rightly.
- **A store that is low on disk goes on applying in memory, and starts no save.** On nine processes, every index's disk was filled, writes were sent until one was refused, and a search carried the last one's bookmark.
  It was refused in two runs of two before, and answered at that write in two of two after. `verify` agreed, and the four tests of full disks on processes that were run passed.

The second works in that case, and is the one to finish. It was not kept, for these reasons:

- `a_stopped_copy_that_the_log_has_left_behind_is_not_refilled` fails, since such a copy no longer stops. Its status would still say that it had.
- By reading, an index saves in the middle of a large fold, and an import writes tables. Either would fail, reopen the store and be tried again, where the store now stays open and answers.
- It still stops once its memory for unsaved writes is full, and the simulator's full disks were not run with it.
