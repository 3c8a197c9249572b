# Archives that each have a bad object are not joined

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
A damaged archive is [replaced whole](last-copy-is-deleted.md), from a sound copy. If each copy has a different bad object, all are kept, and none is a donor.

## Not fixed yet
Copies cut their objects at different positions, so a repair would have to fetch ranges of positions from damaged donors. It has not been tried.

## Test
None.
