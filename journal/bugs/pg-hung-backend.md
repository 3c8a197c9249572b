# One hung PostgreSQL backend is waited for without end

## How it showed
A review of the journal found it left over from [the frozen primary](pg-frozen-primary.md). Stopping a writer's backend with a signal shows it.

## Cause
A statement has no deadline, since some rightly read a whole shard. The node leaves only a server that also lets no new connection in.

## Not fixed yet
No fix has been built. A deadline for short statements would not be enough: a backend that hangs in a transaction keeps its lock on the shard's row, and heeds no `pg_terminate_backend`. `pg_stat_activity` could tell one that never took up its statement.

## Test
Expected to fail: `test_a_backend_that_hangs_is_left_for_a_new_one`, in `testing/interop/test_postgres_upkeep.py`.
