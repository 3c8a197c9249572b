# One valid value stopped the SQL view

## How it showed

With the index that the documents suggest, a `destination` of 4 KB stopped the shard for good: `index row size 4016
exceeds btree version 4 maximum 2704`.

## Cause

The user's index refused the row, which failed the shard's transaction. That counted as a server failure, and was
retried for ever. A cast or a unique index did the same.

## Fix

If a batch of rows is refused, they are inserted one at a time, and the attributes of any that is refused again go in
the column `unindexed`. The view shows both columns, so its answers are whole, and the user's index is left alone.

An index or a constraint that refuses a row even without its attributes, such as a unique index on `key`, still stops
the shard until it is dropped. The log names it.

## Test

`crates/stores/tests/postgres/meddling.rs`: `a_value_that_a_users_index_refuses_stops_nothing` and
`rows_that_no_index_would_take_are_like_any_others`.

## Cost

A subtransaction for each batch, and one for each row of a batch that was refused. Every query of the view reads the
unindexed rows.
