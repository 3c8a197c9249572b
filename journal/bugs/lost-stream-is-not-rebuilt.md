# A stream with no copy left is not rebuilt

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
`Cluster::replay_source` lets a stream replay the archive only while it replaces another set.

## Not fixed yet
A reshard shows that the replay works. But a replayed stream lacks whatever the archive lacks, so it must not replace a sibling that is only silent. No rule for that was built.

## Test
`a_stream_with_no_copy_left_is_rebuilt_from_the_archive`, in `crates/stores/tests/replica/replay.rs`, is expected to fail.
