# `JsonConverter` lost tombstones

## How it showed
An independent test of the connectors found it. With the converter of Kafka's sample worker, an erased entity got the value `{"schema":…,"payload":null}`, so compaction kept its key, and consumers saw no removal.

## Cause
A tombstone had a null value with a schema, and that converter gives null only if the schema is null too.

## Fix
A null value has no schema. Transforms that could wrap it are [refused](kafka-repeats-after-a-transform.md).

## Test
`ShareOutputTest.anErasureIsNamedInAChangeAndIsATombstoneAmongStates` passes the record through the real converter.

## Cost
None.
