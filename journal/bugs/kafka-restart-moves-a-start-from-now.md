# A restart moved a connector's start from now

## How it showed
An independent test of the connectors found it. A connector with `meridian.start=now` was `RUNNING`, but could not commit, since its topic of progress was missing. It was restarted, and the 20 writes made meanwhile never reached Kafka. Nothing failed.

## Cause
A share with no offset took a new "now" at each start, and Connect saves an offset only with a committed record.

## Fix
The start is in the connector's settings, which Connect does save: `meridian.start` is `snapshot` or a position. `now` is refused, with the present position to give instead. [The other options](../kafka-start-and-checks.md) each left a way to skip writes.

## Test
`TaskTest.aStartFromNowIsRefusedWithThePositionToGive`, `aRestartBeforeTheFirstCommitKeepsTheStart` and `theStartMattersOnlyToAShareWithNoOffset`.

## Cost
A script that creates connectors with `now` must give a position. A connector whose shares all have offsets goes on, but its settings cannot be changed until `now` is replaced.
