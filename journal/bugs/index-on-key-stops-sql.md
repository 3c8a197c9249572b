# A user's index that refuses a key stops the shard

## How it showed
An independent test of PostgreSQL and S3 indexed a cast of part of `key`, and wrote a key that the cast refuses. The shard stopped until the index was dropped.

## Cause
A row that an index refuses is [stored again with its attributes set aside](pg-one-value-stops-the-view.md). It still has its key.

## Not fixed yet
Leaving the row out would make SQL wrong, and dropping a user's index is not the node's to do. Two other ways were tried in SQL, on the real schema with a logical subscriber. Neither was built into the node.

| attempt | result |
|---|---|
| Store the row under a stand-in for its key: escaped, or empty. | An index on a cast of part of every key refuses both. Only null passes a cast, and `key` is in the primary key. |
| Put it in a table that inherits from `versions`, and so has none of its indexes. | The primary's views show it, with no change. But a subscriber to `FOR TABLE versions, shards` gave the new position without the row: a wrong answer, in place of a wait. |

The second table had three more faults. Rows are updated by `ctid`, which the two tables share, so ending one entity's version ended another's too. A foreign write to it revoked no lease.
And `DROP TABLE versions`, with which a restore of an earlier dump begins, failed. The first two can be mended. The subscribers and the dumps are the user's, and no edition covers them.

## Test
Expected to fail: `test_a_users_index_that_refuses_a_key_does_not_stop_the_copy`, in `testing/interop/test_postgres_upkeep.py`.
