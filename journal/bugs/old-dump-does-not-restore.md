# A dump of 0.2.0 did not restore over an upgraded schema

An independent attempt to break the fixes of the clients and connectors found it. No release had it.

**How it showed.** `pg_restore --clean --single-transaction` could not drop `progress`.

**Cause.** Such a restore drops the objects that the dump knows, in the dump's order, and then the schema. [The fix for renamed schemas](renamed-schema-shows-half-a-transaction.md)
made `whole_position()` depend on `progress`, which goes first. It also added a function, `require_whole`, which would have kept the schema from being dropped.

**Fix.** `whole_position()` depends only on `versions` and `fencing_token`, which the dump drops after it, and finds `progress` in the schema of `versions`.
Only a body in SQL is bound to a table, and only one in PL/pgSQL can look a view up or raise an error. With no room for another function, `fencing_token` holds that second body too.
That is ugly. These were considered, and not built:

- One function that reads its schema from `PG_CONTEXT`. A session keeps that name after a renaming. `PG_ROUTINE_OID` would do, but needs PostgreSQL 16.
- An OID or a token in the function's text. A dump that is restored beside its renamed original has the same one.
- A check in the views. They too would depend on what is dropped before them.

A review kept it, since the only other way is to let that restore fail. But it chose its body by the search path, so once an owner had changed that of `whole_position()`, the views were empty, with no error.
It now goes by its argument: `the_views_are_right_under_a_stricter_search_path`, in `crates/stores/tests/postgres/readers.rs`. One boot id in 2³² looks like such an argument, and its opening fails and is tried again.
Once dumps of 0.2.0 need not restore in place, make it two functions.

**Test.** `test_copies_in_postgres_and_on_s3_open_whole`, in `testing/interop/test_old_data.py`, ends by restoring each release's dump.

**Cost.** `DROP FUNCTION fencing_token` needs `CASCADE`, and `DROP VIEW progress` no longer does. No row or column changed, so the format keeps its version, with a new hash of `tables.sql`.
