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

## Test

`testing/interop/test_postgres.py`: `test_sql_shows_nothing_of_a_copy_that_its_log_disputes`.
`crates/stores/tests/postgres/meddling.rs`: `a_disputed_copy_stays_closed_to_sql_through_a_restart` and
`the_tables_of_a_founding_with_more_shards_are_refused_and_kept`.

## Cost

A column. After all of a stripe's replicas have restarted, the view may refuse until one has caught up with the copy.
