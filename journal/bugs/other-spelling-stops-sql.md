# Another spelling of a URL in use stopped SQL

## How it showed
A lead from an independent test of PostgreSQL. `node add --postgres` with `localhost` for `127.0.0.1` waited without end. After a `node remove`, the newcomer took the row that was meant for the heir.

## Cause
URLs are compared as text. Any node with a database and without that shard counted as having handed it over.

## Fix
The command asks the database whose schema it is, and refuses before it changes anything. A node with another URL counts as having handed a copy over only once it has none at all.

## Test
`testing/interop/test_postgres_upkeep.py`, `test_a_copy_gives_way_to_one_in_another_schema`.

## Cost
The command tries one connection to the database. If it cannot connect, it waits as before, and the new node's log says whose the schema is.

## Another machine's `localhost`
The command asked its own machine's server, which could have it refuse a schema that was free on the node's. It now asks a loopback address or a socket file only if the node's address is this machine's too.
The test is `a_local_server_is_not_asked_about_the_schema_of_a_node_on_another_machine`, in `crates/stores/tests/postgres/meddling.rs`.
Two nodes of a region whose URLs are the same text are still taken to share a schema. Name each one's own host.
