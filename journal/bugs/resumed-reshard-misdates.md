# After a reshard was resumed, `at_time` gave an earlier state

An independent test of backups and retention found it.

## How it showed

A node restarted during `reshard --archive`, and the old shard trimmed meanwhile. A read `at_time` that had given 999 then gave about 600.

## Cause

The new shard kept the date marks from before the restart, and its donor had dropped the next ones. A time in that hole got the last mark before it.

## Fix

A time whose mark is before what the archive has forgotten is `too_old`. That also covers the holes that are already stored. And a trim no longer lowers
`forgotten.through`, which a replay may have raised since it began; that was found by reading, and has no test.

## Test

`an_archive_whose_donor_is_trimmed_in_mid_replay_misdates_nothing`, in `crates/stores/src/archive/trim/tests.rs`.

## Cost

With a retention under five minutes, a forgotten time is refused even if the key-value store still has its position.
