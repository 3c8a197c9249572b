# One hung PostgreSQL backend is waited for without end

## How it showed
A review of the journal found it left over from [the frozen primary](pg-frozen-primary.md). Stopping a writer's backend with a signal shows it.

## Cause
A statement has no deadline, since some rightly read a whole shard. The node leaves only a server that also lets no new connection in.

## Fix
The connection that probes the server also reads the backend's row in `pg_stat_activity`. If it has gone, or waits for its client, at two probes in a row, the shard opens again. That covers a process that hangs between transactions, and a connection that a proxy has lost. Leaving is always safe, since the new claim fences the old backend out.
A backend that waits for a lock is kept, and the node logs the processes ahead of it.

## Test
`test_a_backend_that_hangs_is_left_for_a_new_one` and `test_a_backend_that_waits_for_a_lock_is_kept`, in `testing/interop/test_postgres_upkeep.py`.

## Cost
A statement of about 4 MiB must cross the link [within a minute](slow-link-stops-sql.md).

## What is left
One that hangs inside a statement looks like one that is slow. Leaving it would seldom help: a writer in a transaction has the lock on the shard's row, which only that process can give up, and it heeds no `pg_terminate_backend`. The new claim would wait behind it.
`test_a_backend_that_hangs_inside_a_statement_is_left` is expected to fail.
