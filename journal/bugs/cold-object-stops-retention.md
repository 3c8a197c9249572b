# One cold object stops all trimming, in silence

## How it showed
An independent test of PostgreSQL and S3 had S3 refuse the oldest Parquet object. That copy deleted no history, and `status` said Healthy.

## Cause
A trim reads every expired object, to keep the state that they leave. `replica/job.rs` takes `Unreadable` from a compaction as nothing to do.

## Fix
The object cannot be skipped, since it may hold an entity's only write. So the copy keeps the error, and `status` names the copy and the file, and says what to do.
The copy tries again after each save, and every 30 s. It is not a role's trouble: that would fail `/readyz` on a node that serves, and a restart mends nothing.

## Test
`test_a_cold_object_does_not_stop_the_retention_in_silence`, in `testing/interop/test_cold_storage.py`. It also sees the trim go on once the object is back.

## Cost
One refused read makes `status` unhealthy until the next try. There is no metric for it.
