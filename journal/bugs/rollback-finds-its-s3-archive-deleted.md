# A cluster that was rolled back found its archive deleted from S3

## How it showed
An independent test of the connectors resharded an archive on S3, and then put the node's disk back to before that. The only archive stopped as damaged, and histories were refused.
The node's log called the folders that still had the history "no longer used", and left them for an operator to delete.

## Cause
A replaced copy is deleted seconds after the switch, and the bucket is not rolled back with the disks. No program could read the newer folders, whose set the older configuration does not know.

## Fix
The history can be got back, but not into the cluster that was rolled back. `restore --vouch` reads copies of the newer folders as it would a backup, into a new cluster, which also gets the writes that the rollback lost.
The log now says to keep such a folder until `verify` passes. No node deletes one.

| option | verdict |
|---|---|
| Keep old copies for a stated time | A purge must delete them, and a snapshot may be of any age. |
| Seed the empty copy from the leftovers, up to the log's end | A stamp has only a hash of its set, so a node cannot tell which buckets such a folder has. The folders may be other nodes', and a purged one would give redacted answers with no flag. It was not built, and no proof says that it cannot be. |

## Test
[`test_s3_leftovers.py`](../../testing/interop/test_s3_leftovers.py): `test_the_shards_of_a_reshard_that_was_rolled_back_can_be_restored`. `test_a_cluster_that_is_rolled_back_past_a_reshard_keeps_its_history` is expected to fail.

## Cost
The operator must give the count of shards, and move to a new cluster. Writes that the cluster took after its rollback must be carried over by an export.
