# A stream with no copy left is not rebuilt

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
`Cluster::replay_source` lets a stream replay the archive only while it replaces another set.

## Fix
A stream may always replay the archive. But a sibling may have events that no replay gives, such as those kept for a late subscriber.
So it begins only when every sibling has declined, and silence does not count. A sibling that can give a checkpoint still takes over from a replay.

## Test
In `crates/stores/tests/replica/replay.rs`: `a_stream_with_no_copy_left_is_rebuilt_from_the_archive` and `a_stream_waits_for_a_silent_sibling_which_may_have_more_than_the_archive`.
The first had left the other copies silent. It now starts them empty, and compares their events with the lost ones.

## Cost
A rebuilt stream has about a day of events, and earlier ones are `too_old`. A sibling also declines while it is busy or unconfirmed, so a copy may replay where it used to wait.
A copy that stays down holds up the rebuilding until [a repair replaces it](dead-stream-node-cannot-be-replaced.md). A lone node's damaged stream is still left for the operator to move away.
