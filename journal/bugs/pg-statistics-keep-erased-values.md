# PostgreSQL's statistics kept erased values

## How it showed
An independent test, which tried other systems' bug reports, found 6 of 100 erased mail addresses in `pg_stats` after a purge.

## Cause
`ANALYZE` copies whole values from a sample of the rows, and autovacuum samples again only once a tenth of the table has changed.

## Fix
Once its shards' old rows have gone, a node runs `ANALYZE`, and only then says that it is clean. It does so once in each boot and for each purge, since the database may have been rolled back meanwhile.
The server only warns a role that may not analyze the table. Such a node stops the purge until the owner has done it.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_purge_takes_values_out_of_postgresqls_statistics_and_finds_a_dead_nodes_rows`. The case of a role that is not the owner has no test.

## Cost
One `ANALYZE` for each purge, and one at each start of such a node in a cluster that has been purged.
