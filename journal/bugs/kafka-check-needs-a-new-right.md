# The connector's check of its topic needed a right that 0.4.0 did not

## How it showed
An independent test of the connector's upgrade found it. Only the producer's user had rights on the topic. After the upgrade, the task failed with "Topic authorization failed."

## Cause
`KafkaCheck` counts the topic's partitions with the admin client, which takes the right `Describe`. It allowed only for a refusal of `DescribeConfigs`.

## Fix
If the count is refused, the task trusts `topic.partitions`. It still checks the brokers, and a connector of states that snapshots after a gap still needs `DescribeConfigs`. Demanding the right would have stopped working connectors, for a check that prevents a wait and no loss.

## Test
`KafkaCheckTest`, which failed before the fix.

## Cost
Without the right, a task [waits for missing partitions](kafka-waits-for-missing-partitions.md) as in 0.4.0, and does not fail.
