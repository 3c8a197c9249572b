# The restart of a waiting task failed

## How it showed
An independent test of the connectors found it. A task that was waiting for Kafka was restarted, and the new one failed, since `lag-seconds` "already exists".

## Cause
Connect waits 5 s for the old task, and then starts the new one while the old one still has the metric.

## Fix
The lag's own thread adds the metric once it is free. Removing it first is not possible, since a task can remove only the metrics that it added.

## Test
`TaskTest.aTaskStartsBeforeTheLastOneHasEndedAndTakesOverItsMetric`.

## Cost
Until the old task has ended, the metric is the old task's, which only grows.
