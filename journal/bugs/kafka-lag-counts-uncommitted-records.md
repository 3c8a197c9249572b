# The connector's lag was too low

## How it showed
An independent test of the connectors found it. With `transaction.boundary=interval`, `lag-seconds` was 1.6 while a write of over 12 s ago was uncommitted. By reading, it was also too low in a first snapshot, and after a clock's leap.

## Cause
The task took the next poll for a commit. A new share counted as complete at its start. An entry's time in the future counted as proof, and was saved.

## Fix
The lag moves only in `commit()`. A new share is complete at no time, so its lag counts from 1970 until its snapshot is committed. A time in the future is ignored, in an entry or in a saved offset, and samples of the log's position take its place.

## Test
`TaskTest.theLagCountsOnlyWhatIsCommitted`, `theLagIsNotLowDuringAFirstSnapshot` and `aTimeInTheFutureDoesNotHideTheLag`.

## Cost
An alert on the lag fires during a first snapshot. A share makes one more small read when it starts, and at most two a second while entries are dated ahead of the worker.
