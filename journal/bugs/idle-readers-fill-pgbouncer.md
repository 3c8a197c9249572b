# Idle readers filled PgBouncer's pool

## How it showed
An independent test of the clients and connectors ran `verify` on 16 shards behind PgBouncer, whose pool has 20 connections. It hung, and so did every other query through that pool.

## Cause
Each shard kept its readers' connections for ever, beside its writer's.

## Fix
A shard closes its idle readers every second. The guide says how many connections a copy needs: more shards than the pool has connections still cannot all open.

## Test
`test_only_the_writers_keep_their_connections`, in `testing/interop/test_postgres_upkeep.py`.

## Cost
A copy that is being read connects again up to once a second for each reader.
