# Light requests wait behind heavy ones at the log's leaders

## How it showed

An independent review saw that two tests had been loosened when [the leaders' pacer was removed](../reported-capacity.md). With their old assertions, both fail.
Beside ten proposals of a megabyte in each step, a light one misses that step's blocks. Beside two writes of a megabyte in each step, 193 of 200 light writes are logged by the end, so each is about seven batches late.
[The guide](../../docs/guide/api.md#heavy-requests) says that all else passes heavy requests.

## Cause

The pacer kept heavy requests out of a leader's queue. Now they join it until it is partly full, and it is served in order. So the wait is bounded, and no light request is refused.

## Not fixed yet

No fix has been tried. A block or a batch could take light requests first. The tests drive a leader with no gateway before it, and we have not measured the wait in a cluster.

## Test

Expected to fail, in `crates/log/tests/`: `a_light_proposal_is_logged_at_once_in_a_flood_of_heavy_ones` and `light_writes_are_logged_at_once_in_a_flood_of_heavy_ones`. The test before each bounds the wait.
The old tests also counted the heavy requests. Those counts were only the pacer's fixed rate, and are not restored.
