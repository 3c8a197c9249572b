# A PostgreSQL copy did not notice that the trigger on `shards` was turned off

## How it showed

After `ALTER TABLE shards DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL`, as a data-only restore does, the node went on
writing. The view refuses until that trigger is `ALWAYS` again, which only reconnecting mends.

## Cause

The fencing token depended on the trigger on `versions` alone.

## Fix

It depends on both. The shard is opened again, mends the trigger and checks its rows.

## Test

`crates/stores/tests/postgres/meddling.rs`: `a_running_copy_notices_that_either_trigger_was_turned_off_or_dropped`.

## Cost

The `postgres` format is 6.
