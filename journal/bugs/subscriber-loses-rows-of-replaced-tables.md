# A logical subscriber lost rows once `shards` was dropped, or a dump restored

## How it showed
An independent test of the connectors published both tables by name. When it dropped `shards`, the subscriber kept its position and went on losing versions: `entities` had 0 of 20,000 rows, with no error.
It also restored an old dump with `pg_restore --clean`, which publishes the tables again but not their rows. The subscriber was then sent a position whose versions it had deleted.

## Cause
A subscriber hears nothing of a table that is replaced. [The first fix](subscriber-keeps-rows-of-a-dropped-table.md) covered only a dropped `versions`.

## Fix
Release 0.3.0 took replaced tables out of their publications, where it could tell. That missed a restore with no comments, and tables that were published again.
Now [the subscriber checks its own rows](../postgres-subscribers.md), and nothing is unpublished.

## Test
`testing/interop/test_postgres_subscribers.py`.

## Cost
A subscriber that has missed a change must be set up anew.
