# On a single node, one fast clock lets a resend run twice

## How it showed

The documents admitted it, against promise 22. Ids are kept for 35 minutes of the log's time, which with one replica is that node's monotonic clock. If that runs over a sixth too fast, an id is
forgotten within the 30 minutes for which it may be resent.

## Cause

Larger clusters [compare their clocks](request-ids.md#a-clock-that-races). A single node has nobody to ask.

## Not fixed yet

No fix has been tried, and no whole one exists. To the node, a clock that runs twice as fast looks exactly like clients that are half as quick, and it cannot keep every id for ever.

Part of it could be fixed. Ids could age by the slower of the monotonic clock and the date, which helps when something keeps setting the date right. The roles are not told the date today.

## Test

`a_lone_replicas_fast_clock_does_not_age_ids`, in `crates/log/src/clock_quorum/tests.rs`, is expected to fail.

## Cost

None.
