# Under a publication, the SQL copy never made its tables

An independent test of the clients and connectors found it.

**How it showed.** In a database with a publication `FOR ALL TABLES`, every opening failed for want of a replica identity.

**Cause.** Each table was cleared of twin rows before it got its primary key. PostgreSQL refuses any `DELETE` from a published table with no key.

**Fix.** An empty table is not cleared.

**Test.** `tables_are_created_under_a_publication`, in `crates/stores/tests/postgres/readers.rs`.

**Cost.** None.
