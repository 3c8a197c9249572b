# A schema called `East` never opened

## How it showed
An independent test of PostgreSQL and S3 gave a URL `search_path%3DEast`. The node logged `function revoke_leases() does not exist`, for good. A name in quotes failed too.

## Cause
The node created the schema under the name as it was written, while PostgreSQL folds or unquotes the names in a search path.

## Fix
The name is read by PostgreSQL's `parse_ident`.

## Test
`test_a_schemas_name_is_read_as_postgresql_reads_it`, in `testing/interop/test_postgres_upkeep.py`.

## Cost
None.
