# A seeding with a little room to spool never ended

## Who found it
The simulator's seed 650000023, once other changes had redrawn it.

## How it showed
A rebuilt region's archive was seeded again and again under load. Each time, the log had been trimmed past it by the end.

## Cause
Its disk had room for 4 KiB of [the spooled feed](seeding-outrun-by-the-log.md). The first few records fitted, and the next did not. A feed that has taken room and finds no more is given up, to leave that room to the store. With no room at all, it would have waited in memory.

## Fix
The feed is given up only if more of it is on the disk than waits in memory.

## Test
[`seeding.rs`](../../crates/stores/tests/replica/seeding.rs): `or_room_for_only_the_first_few_records`. The seed passes with this change alone.

## Cost
A spool can keep up to 8 MiB of a nearly full disk until its seeding ends.
