# A copy in PostgreSQL left its spool behind

## How it showed
A lead from the first reports on 0.2.0. After `node remove`, the old node still had `kv-0.spool` and `kv-0.landing`, which may each be as large as the shard. An archive on S3 left its spool too.

## Cause
Such a copy has no folder, and only a role's folder was deleted.

## Fix
Whenever a node adopts a configuration, it deletes those of the roles that it does not have. All of it can be fetched again, so no steward is asked. A disputed copy's are kept.

## Test
`test_a_copy_that_leaves_a_node_takes_its_spool_along`, in `testing/interop/test_postgres_upkeep.py`.

## Cost
Two listings of the node's folder at each change.
