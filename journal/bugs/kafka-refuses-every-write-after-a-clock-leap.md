# Kafka refused every write after a clock's leap

## How it showed
An independent test of the connectors found it. A lone node took one write while its date was two days ahead. Every later write then failed the task, even in a new connector.

## Cause
Entries' times never fall, and the connector used them as timestamps, which Kafka 4 refuses if they are over an hour ahead.

## Fix
The timestamp is the earlier of the entry's time and the worker's. The record's `time` is still the entry's.

## Test
`TaskTest.timestampsNeverFallAndAreNeverInTheFuture`.

## Cost
If a worker's clock is behind, so are the timestamps.
