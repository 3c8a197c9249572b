# A user's index that refuses a key stops the shard

## How it showed
An independent test of PostgreSQL and S3 indexed a cast of part of `key`, and wrote a key that the cast refuses. The shard stopped until the index was dropped.

## Cause
A row that an index refuses is [stored again with its attributes set aside](pg-one-value-stops-the-view.md). It still has its key.

## Not fixed yet
No fix has been built. Leaving the row out would make SQL wrong, and dropping a user's index is not the node's to do. Such rows need a second table, which the views, reads and checksums all take in. That changes the stored format.

## Test
Expected to fail: `test_a_users_index_that_refuses_a_key_does_not_stop_the_copy`, in `testing/interop/test_postgres_upkeep.py`.
