# Readers hold a hot attribute's writers to 25 commits a second

## Who found it
An independent test of the core.

## How it showed
In one region, four callers incremented an attribute. Eight others read it, thought for 20 ms, and wrote something else. The writers kept 22 to 30% of their rate at the same load, where the guide said half.
In three regions 60 ms apart, chains kept 39 to 45%. Readers that think for longer than a gap never commit, and the writers still keep only 45%.

## Cause
The [gaps between turns](starved-transactions.md) that let such readers commit. One begins after eight rejections, which in one region is about 50 ms of turns. It lasts at least 300 ms, and nothing ends it early.
By reading, pauses of blind writers have the same floor.

## Fix
No gap begins until turns have run for as long as the last one took. Pauses of blind writers are as they were: those writers go together afterwards, so a pause delays them and costs no commits.

## Test
[`turns.rs`](../../crates/certifier/tests/turns.rs): `gaps_for_readers_leave_quick_writers_about_half_of_their_commits`. Without the fix, the writers get 81 commits of 600.

## What it cost
Readers wait longer for a gap. In a simulation with round trips of 2 ms they made 1,144 commits, where they had made 1,390.
