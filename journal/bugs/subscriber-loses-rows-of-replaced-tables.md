# A logical subscriber lost rows once `shards` was dropped, or a dump restored

## How it showed
An independent test of the connectors published both tables by name. When it dropped `shards`, the subscriber kept its position and went on losing versions: `entities` had 0 of 20,000 rows, with no error.
It also restored an old dump with `pg_restore --clean`, which publishes the tables again but not their rows. The subscriber was then sent a position whose versions it had deleted.

## Cause
A subscriber hears nothing of a table that is replaced. [The first fix](subscriber-keeps-rows-of-a-dropped-table.md) covered only a dropped `versions`.

## Fix
A claim takes both tables out of the publications that name them, if it finds only one, or if they are restored. The comment on `shards.boot` names their OIDs, so a dump brings back one that is untrue.
An independent attempt to break that restored a schema that was published whole. That too is now taken out, unless it has other tables.

## Test
`test_only_tables_that_have_been_replaced_are_unpublished`, in `testing/interop/test_postgres_subscribers.py`.

## Cost
After a restore, subscribers must be set up anew, and a node whose role does not own such a publication does not open its copy until the tables are out of it.

## What is left
A restore is not noticed if the dump has no such comment, as one from 0.2.0 has not, or if the node's role does not own the tables. Nor is one that publishes them only after the node has opened them. A published schema with other tables stays published.
Tables with no comment are also what an upgrade finds, and cutting off every subscriber then would be worse. The test's case `restore with no comments` is expected to fail.
By reading, an operator who only publishes the tables again gives the subscriber new positions with old rows. The guide warns of that.
