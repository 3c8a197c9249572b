# A purge succeeded while a removed node's rows were in PostgreSQL

## How it showed
A review of the design found it by reading, and a test on processes then showed it.

## Cause
Each node looked only under its own name. `node remove` did not warn either if any other node had the same URL, even one that names `localhost` on another machine.

## Fix
A node also looks under the names of the removed nodes that had its URL. The command asks the other databases itself: it fails if it finds rows, and names a database that it cannot ask. A node counts as having taken rows over only if it has that shard, in that database.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_purge_takes_values_out_of_postgresqls_statistics_and_finds_a_dead_nodes_rows`.

## Cost
A database that has gone for good is named at every purge. Failing there would stop all purges for ever.
