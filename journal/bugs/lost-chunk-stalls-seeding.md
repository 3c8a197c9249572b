# A lost chunk stalled a seeding for half a second

## How it showed
Seed 1000900159 ran out of time while a rebuilt region's archive was being seeded, over links that lose one message in a hundred. It had not hung.
In its last 30 s it took 2,056 chunks, and stood still 28 times, for 12 s in all.

## Cause
Chunks are restored in order, so a lost one stops the window. The recipient asked about losses only after 400 ms with no chunk, though later chunks had already shown the gap.
The simulator's archives are tiny objects in chunks of 512 bytes, and the three new Parquet columns probably added to their number. That was not measured.

## Fix
A chunk that overtakes an earlier one has the recipient probe at once. As before, only the probe's reply has a chunk pulled again, so a slow link gets no repeats.

## Test
`a_lost_chunk_costs_two_round_trips`, in `crates/stores/tests/replica/seeding.rs`. Over a round trip of 120 ms one loss cost 654 ms, and now costs under 300. The seed passes, but the fix also redraws it.
