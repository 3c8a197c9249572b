# A schema called `us-east` never opened

An independent attempt to break the fixes of the clients and connectors found it. No release had it.

**How it showed.** The node created a schema `us`, and then failed to make its tables. With `3pl` it failed at once.

**Cause.** [The fix for capitals](capital-in-schema-name.md) read the name with `parse_ident`, whose grammar is narrower than a search path's.

**Fix.** Only a quoted name is read that way. Any other runs to the first comma or space, and its ASCII letters are folded, as the server does.
No schema is created while the path already leads to the tables: given `East,public`, 0.2.0 put them in `public`.

**Test.** `test_a_schemas_name_is_read_as_postgresql_reads_it` and `test_tables_further_along_the_search_path_stay_in_use`, in `testing/interop/test_postgres_upkeep.py`.

**Cost.** None.
