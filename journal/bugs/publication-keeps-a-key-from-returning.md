# Under a publication, tables with rows never got their keys back

An independent attempt to break the fixes of the clients and connectors found it.

**How it showed.** A restore was cut short before the primary keys, in a database with a publication `FOR ALL TABLES`. The copy never opened.

**Cause.** Twin rows are deleted before a key is added, and PostgreSQL refuses any `DELETE` from a published table with no replica identity. [The first fix](publication-keeps-sql-from-opening.md) covered only empty tables.

**Fix.** Such a table has `REPLICA IDENTITY FULL` until its key is there, within the one transaction. An identity that a user has chosen is left alone. This replaces the first fix.

**Test.** `test_published_tables_get_their_keys_back`, in `testing/interop/test_postgres_upkeep.py`.

**Cost.** None.
