# A gap left an erased entity in a compacted topic

## How it showed
An independent test of the connectors found it. An entity was erased and purged while a connector of states was stopped. With `meridian.on.gap=snapshot` the connector went on, and the compacted topic kept the erased values for ever.

## Cause
A gap record has a key of its own, so compaction removes nothing because of it.

## Fix
That setting is refused with a compacted topic: when the connector is created, if Connect is to create the topic, and by the task, which [asks Kafka](../kafka-start-and-checks.md) for the topic's policy. The same check now refuses a topic of changes that somebody else created as compacted.

Tombstones for the ledger's keys were the other option. They would have left every entity that was only removed during the gap, since Meridian no longer knows those keys.

## Test
`TaskTest.aCompactedTopicCannotGoOnAfterAGap`, `DestinationTest.onlyStatesThatFailAtAGapMayBeCompacted`, and `test_it_fails_at_a_topic_that_it_cannot_use` in `test_kafka.py`.

## Cost
After a gap, a compacted topic must be replaced. A topic that is given compaction after it has had a gap is refused, but keeps what it has.
