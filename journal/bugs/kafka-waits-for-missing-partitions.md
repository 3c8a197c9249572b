# A task waited for partitions that the topic lacked

## How it showed
It was a known limit, which the guide described. With too large a `topic.partitions`, the task stayed `RUNNING` and sent nothing.

## Cause
The producer waits without end for a partition, and a task had no way to ask how many there are.

## Fix
The task [asks Kafka](../kafka-start-and-checks.md) before its first record, and fails with both numbers. If the topic does not exist, needs several partitions, and Connect has not been told to create it, the task fails too: a broker could create it with one.

A task that is inside the producer cannot be failed. That still happens if the topic appears with too few partitions although the connector has `topic.creation.default.partitions`, as on a worker that has topic creation turned off. The worker's log then names the cause within ten seconds, and a restart fails with it.

## Test
`test_it_fails_at_a_topic_that_it_cannot_use` in `test_kafka.py`, and `DestinationTest`.

## Cost
A new connector with several partitions can no longer leave its topic to the brokers' automatic creation.
