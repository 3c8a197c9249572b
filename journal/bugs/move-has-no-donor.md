# A moving stream had no donor

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Unknown. Seed 400010289 of the simulator [hung once](changes-never-end.md), with a stream shard that had no donor. Later changes redrew it, and it passes.

## Not fixed yet
It has not been traced. It may be [a stream with no copy left](lost-stream-is-not-rebuilt.md).

## Test
None fails. CI sweeps other seeds of the same scenario.
