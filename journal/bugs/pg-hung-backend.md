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

## One that hangs in a wait for a lock
The server gives it the lock, but it never wakes, so it still says that it waits, behind nobody. That too now counts at two probes in a row.
The test is `test_a_backend_that_hangs_inside_a_statement_is_left`. It costs nothing.

## What is left
Leaving was tried on a writer that had locked its shard's row. The node leaves it, but the new claim waits behind it, and the node logs its process id. Only that process can give up its locks, and it heeds no `pg_terminate_backend`.
Nor would a claim without that lock help: the process also has the rows of `versions` that it has updated, and may yet commit. Only killing it on the server ends that.
One that hangs while it computes, or reads its disk, still looks like one that is slow.
`test_so_is_one_that_has_locked_its_shards_row` is expected to fail.
