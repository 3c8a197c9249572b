# An archive could not be seeded until its donor happened to save

## How it showed

In the simulator's seed 650000041, a rebuilt region's archives were declined by every sibling for 18 s, and so had not caught up within the bound.

## Cause

An archive gives a sibling only what it has saved, and declines one that needs more. A rebuilt region's feed begins near the head of the log, which is past that. Nothing asked the donor to save before it was due, every 20 s or so.

## Fix

An archive that is asked for more than it has saved saves now.

## Test

`an_archive_saves_for_a_sibling_that_needs_more_than_it_has_saved`, in `crates/stores/tests/replica/seeding.rs`; and that seed, which CI runs.

## Cost

An early save, and so one smaller object, at each donor that is asked.
