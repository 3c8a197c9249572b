# A purge never ended if a node's look at S3 took between five and six seconds

## How it showed
An independent test of the operator's tools gave a node 16 old shards, and 47 ms for each request. The purge said "is still looking for old copies" for 400 s.

## Cause
A node waited 5 s for its look, and the command slept for 1 s between its rounds. A look that ended in that second was thrown away as out of date.
The look also made seven requests, one after another, for every folder that the node had ever used.

## Fix
A look that has ended is kept for the request that was waiting for it. The command asks such a node again at once, within the same round, so slow nodes cannot stay out of step.
An emptied folder now costs one listing, and 32 are made at a time.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_look_that_ends_between_two_requests_is_not_begun_again`.

## Cost
None is known.
