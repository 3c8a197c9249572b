# Three full backlogs filled every disk when the network returned

## How it showed

All three regions were cut off from each other, and took `regional` writes until they refused more. On the heal every
log's disk filled to the last byte, and the cluster stayed down until the disks were made larger. No ack was lost.

## Cause

A log refuses writes at 55% of its share of the disk, which left room for one backlog and what the others kept. Every
stripe replica then mirrored the two other backlogs, with no regard to its own room. And files were freed only from the
front, where a region's own backlog lies, so what was trimmed behind it stayed on the disk. Hubs share those disks, so no
fold was synced, and nothing could be trimmed.

The second cause had a sibling, found by reading. A batch that had crossed just before its region went away was neither folded nor
trimmed, and kept every later file of a healthy region until that one returned.

## Fix

- **Live records are [moved forward](../../crates/storage/src/log/compaction.rs)** when they keep dead files: always if that
  frees four times what it copies, and on a disk that is three quarters full if it frees an eighth. A copy is one more
  item of an ordinary atomic write, and a file is freed only by a later write, so a crash leaves one copy or both.
- **A replica that is past half of its budget [takes backlogs in parts](../../crates/roles/src/intake.rs).** It fetches only
  a window ahead of the folds, and stops at 88% of its share until it has trimmed. Hubs tell it what a proposed fold
  needs, and that it takes in any case: log time must go on for anything to be trimmed.
- **The merger waits for that** even when every region has a backlog. A leader that is cut off proposes no more of its
  own region's, nor does one in the tick of its election, which used to skip the limit.

Refusing writes at 30% would have halved the backlog, and not fitted five regions. Merging one backlog at a time needs
110%. Separate files for each tape would give up the one atomic write that roles rely on.

A disk must still hold its own backlog and two of the certifier's windows of the others' live traffic.

## Test

`testing/sim/src/progress/backlogs.rs`: `three_backlogs_fit_on_the_disks_that_merge_them`, `five_backlogs_fit_too` and
`three_backlogs_fit_while_machines_crash_in_turn`. `crates/storage/src/log/tests`: `compaction.rs`, and
`it_may_be_killed_or_lose_power_at_any_step_while_records_are_moved`.

## Cost

The `log` and `peer` formats have new versions. Where backlogs do not fit at once, each part waits about 22 s to be
trimmed. Three full ones, on disks of 256 MiB, kept the regions closed for 67 s.
On a disk that is short of room, up to eight bytes are copied for each that
is written, and writes wait for that. A pause drops up to 4 MiB that was on its way.
