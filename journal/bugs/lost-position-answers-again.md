# A lost position was answered after the next restore

## How it showed
An independent test that followed public reports of other databases. A read at a position that one restore had lost was `invalid`; after a second restore it was answered, without the write that had been acked there.

## Cause
A gateway took every position through the restored one to exist.

## Fix
The restore's entry carries [the former log](../former-log.md), with its gaps.

## Test
`test_gaps_outlast_any_number_of_restores`, in `testing/interop/test_restore.py`.

## Cost
It takes edition 2. A cluster that 0.2.0 restored answers as before, until it is itself backed up and restored.
