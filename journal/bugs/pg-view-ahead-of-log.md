# SQL showed a copy that was not from its region's log

## How it showed

An independent review put a region's log back from a backup, and in another run founded the cluster again under its old
id. The copy in PostgreSQL [stopped answering Meridian](store-ahead-of-log.md), but `progress` and `entities` went on
showing it. Whoever waited there for the position of a new write was shown rows without that write.

## Cause

The log's verdict on a store stayed in the node's memory, and SQL does not ask the node.

## Fix

When no replica of the stripe vouches for the copy, and one says that it differs or is ahead, the node sets `is_disputed`
in the shard's row, and the view refuses. That lasts through restarts, until a replica vouches. No row is changed.

The tables of a founding with the same id but another number of shards are refused, as another cluster's are. They would
have failed their checksums, and been discarded.

A shard whose node is down cannot be told, so the view closes only once some shard's node has asked the log.

A later review asked whether that can be closed too. It was reproduced: with every node of the copy down, SQL shows the last position of the lost branch.
That is a whole snapshot of what was once committed, as a dump would be, and it is now a stated limit. Two fixes were rejected:

- A lease, after which the view refuses. It only shortens the window, trusts the database's clock, and ends SQL's reads whenever a node is down.
- A view that requires each node's session to hold a lock. It ends those reads too, and all reads of a standby.

Working that out showed something worse. A shard that lagged behind the backup follows the new branch, while one whose node is down stays on the lost one.
Once the first had passed the second, the view mixed the two: a state that never existed. A shard's position is always the end of a fold, and a new timeline
starts past every lost position. So a shard that applies a fold now disputes, in the same transaction, any other whose position lies inside that fold.
A shard that is seeded past that fold does not see it. It can still be mixed with the other, if that is within the five minutes of versions that it was given.

Replay broke that rule: its steps are not folds. So a replaying shard disputed every sound shard that it passed, and a running one never cleared the mark, which closed SQL until a restart.
A replay now disputes nobody, and its own `position` stays 0 until it ends. Like a seeding, it does not see a gap that it passes.

## Test

`testing/interop/test_postgres.py`: `test_sql_shows_nothing_of_a_copy_that_its_log_disputes`.
`crates/stores/tests/postgres/meddling.rs`: `a_disputed_copy_stays_closed_to_sql_through_a_restart` and
`the_tables_of_a_founding_with_more_shards_are_refused_and_kept`; `sql_does_not_mix_this_log_with_a_shard_that_stopped_on_a_lost_branch`;
`a_replay_disputes_no_other_shard_and_shows_no_position_until_it_ends`.
The limit is held by `test_sql_shows_a_lost_branch_only_until_one_of_its_nodes_runs`.

## Cost

A column. After all of a stripe's replicas have restarted, the view may refuse until one has caught up with the copy.
