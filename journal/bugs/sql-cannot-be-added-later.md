# After any change, a copy in PostgreSQL cannot be added

## How it showed
An independent test of PostgreSQL and S3 ran `index add`, and then added a SQL node as the guide says. Nothing happened, and the node only logged that it was not wanted.

## Cause
After the first change, nodes come from the log's configuration and not from the file. `node add` cannot give a node a database.

## Not fixed yet
No fix has been built. It needs changes that add, repoint and drop such a copy, with options for them and a placement that gives the new node every shard.

## Test
Expected to fail: `test_a_copy_is_added_after_another_change`, in `testing/interop/test_postgres_upkeep.py`. It follows the guide, so a fix that adds a command must change both.
