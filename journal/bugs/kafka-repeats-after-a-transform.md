# A transform could make records repeat

## How it showed
It was a known limit, which the guide described. If a transform dropped an event's last record, a restart sent the records before it again.

## Cause
Only the last record of a batch moves the offset, and Connect saves no offset for a dropped record.

## Fix
Every transform but `InsertHeader` and `DropHeaders` is refused, by the task too, since Connect does not validate a connector again after an upgrade. Nothing tells whether another one drops records, wraps a tombstone in a value, or sends records to a topic that has not been checked.

An exact offset on every record would do for entries, but not for a snapshot's first page, which has no token from which it could be read again.

## Test
`TaskTest.aTransformThatMayDropRecordsIsRefusedEvenInAnOldConnector`.

## Cost
Harmless transforms of other makers are refused too.
