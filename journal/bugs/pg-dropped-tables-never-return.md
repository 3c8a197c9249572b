# Dropped PostgreSQL tables were never made again

## How it showed

After `DROP TABLE` of either table or both, the node logged `already exists` or `does not exist` for ever.

## Cause

Opening looked only for the table `shards`, and `tables.sql` failed if any one of its objects was left.

## Fix

`tables.sql` creates whatever is missing and drops nothing. It is run if a table, a key, a view, a function or the
trigger is gone. The checksum then says whether the rows are still good. Tables of another version are refused before
that.

## Test

`crates/stores/tests/postgres/meddling.rs`: `whatever_is_dropped_is_made_again`.

## Cost

Mending the schema makes every shard in it check its rows.
