# The guide's follower would have gone on in another log

## How it showed

An independent review read it. The example in [the guide](../../docs/guide/your-own-store.md) saved a position with no bookmark. Restarted against a cluster that had been put back, or founded again, it kept the lost writes and skipped new ones.

## Cause

Only a bookmark says which [branch of the log](fork-goes-unnoticed.md) a position is on.

## Fix

It saves its bookmark with its position, and sends it when it resumes.

## Test

`test_the_follower_stops_at_a_log_that_is_not_the_one_it_has_followed`, in `testing/interop/test_docs.py`.

## Cost

One more row is written in each of its commits.
