# A restore waited in silence for a spare copy

## How it showed
Independent tests of the known leads, and of connectors. With one spare index on a full disk, or with PostgreSQL down, `restore` never ended and printed nothing. `init --found` failed while PostgreSQL was down.

## Cause
Both commands wanted every role of every node that answered.

## Fix
A restore names what it waits for after 30 s. Once every shard has a copy, it waits for the others only while one advances, and then for as long again as it has taken, or 30 s. It ends with a warning that names them. A founding leaves out copies in PostgreSQL.

The first try went by each copy's trouble. But a copy whose writes fail is "being re-seeded" most of the time, and its disk need not look full.

## Test
`test_a_cluster_is_founded_and_restored_while_its_database_is_down`, in `testing/interop/test_postgres.py`.

## Cost
A spare copy that is over twice as slow as the rest may still be building when the command returns.
