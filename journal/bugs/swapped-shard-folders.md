# One shard's folder was served as another's

## How it showed
With `kv-0` and `kv-1` of one node swapped, its region's reads were wrong and a false condition committed. `status` was healthy, and `verify` agreed.

## Cause
Only the node's folder had an owner. And `verify` added up the shards' digests before it compared them, so the two errors cancelled.

## Fix
Each role's folder, on disk or on S3, has a `role.stamp`: the cluster, its settings, the role, and for a replica its region and lane. It is written before the role's first step.
A node that finds another's refuses to start, and changes nothing. A damaged stamp is damage to that role. A folder with no stamp is adopted, which is how an operator vouches for one.

`verify` compares the copies of each shard first. A sum that most of them do not share is hashed before it is added, so it cannot cancel, and the answer keeps its shape.

## Test
[`last_copies.rs`](../../crates/cli/tests/processes/last_copies.rs): `a_role_is_never_given_the_folder_of_another_role_or_cluster`. [`gateway/stores/digests.rs`](../../crates/roles/src/gateway/stores/digests.rs): `two_shards_that_hold_each_others_data_do_not_pass_for_sound`.
[`test_s3.py`](../../testing/interop/test_s3.py): `test_a_node_refuses_an_archive_that_is_another_clusters`.

## Cost
The `folder` format is now version 5.
