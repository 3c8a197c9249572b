# A connector went on after a restore during its snapshot

## How it showed
An independent test of the connectors found it. The task failed at the restore, but a restart made it announce a gap and go on. The topic kept an entity that the restore had lost.

## Cause
A snapshot that started again dropped the saved bookmark, which is what makes a restored cluster refuse it. The Java client did so for a refused page, and `ShareFollower` after `too_old`.

## Fix
Both keep the bookmark.

## Test
`TaskTest.aSnapshotAfterAGapIsRefusedByAClusterThatHasLostWhatWasSent` covers the connector's part.

## Cost
None.
