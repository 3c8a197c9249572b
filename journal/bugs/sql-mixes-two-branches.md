# SQL could mix a lost branch with a shard that had been seeded

## Who found it
It was [known](pg-view-ahead-of-log.md), and written down as a limit. A review of those limits called it a bug.

## How it showed
A cluster is put back, and its PostgreSQL is not. One shard's node stays down, on the lost branch. Another shard is seeded or rebuilt, past that position.
`entities` then joined the two at the lost position: a state that never existed.

## Cause
A shard disputes another whose position lies inside a fold that it applies. One that skips folds sees none of them, and yet offered SQL its last five minutes.

## Fix
A seeding or a replay sets the shard's `oldest` to the position at which it ends. The view needs a position that every shard offers, so it shows nothing until the others have got that far.

## Test
[`meddling.rs`](../../crates/stores/tests/postgres/meddling.rs): `nor_does_it_once_this_shard_has_been_seeded_past_that_one`.
`a_replay_disputes_no_other_shard_and_shows_no_position_until_it_ends` expected the doubtful position to be shown. It now expects none, and then the view's return once the other shard has caught up.

## Cost
While one shard's node is down, seeding another closes the view at once, and not after five minutes.
