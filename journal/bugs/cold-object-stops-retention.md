# One cold object stops all trimming, in silence

## How it showed
An independent test of PostgreSQL and S3 had S3 refuse the oldest Parquet object. That copy deleted no history, and `status` said Healthy.

## Cause
A trim reads every expired object, to keep the state that they leave. `replica/job.rs` takes `Unreadable` from a compaction as nothing to do.

## Not fixed yet
No fix has been built. The object cannot be skipped, since it may hold an entity's only write. So the store must report it, and that is a new trouble in the status that roles send.

## Test
Expected to fail: `test_a_cold_object_does_not_stop_the_retention_in_silence`, in `testing/interop/test_cold_storage.py`.
