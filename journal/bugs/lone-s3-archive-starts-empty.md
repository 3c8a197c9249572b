# A damaged archive on S3 was given up though it was the only copy

## How it showed

With one object cut short, a single node marked its whole archive as damaged and started an empty one. Nothing was deleted,
but once the log has been trimmed nothing can refill it, and putting the object back no longer helped.

## Cause

Only a store in the node's own folder asked whether it had a sibling before it started empty.

## Fix

A store with no sibling stops and changes nothing, wherever it is kept. That goes for PostgreSQL too.

## Test

`testing/interop/test_s3.py`: `test_the_only_copy_stops_when_it_is_damaged_and_can_be_mended`.

## Cost

Such a copy is no longer refilled unasked from a log that is still whole. The runbook says how to ask.
