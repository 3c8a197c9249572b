# A step of the date stalls a region

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
A forward step of 5 s or more counts as a restart, since a machine that is resumed from a snapshot shows one. Dates that stepped twice a second [stalled regions](../check-of-the-right-answers.md) for up to 8.2 s.

## Not fixed yet
Ignoring the step would let a resumed machine vote from an old state. No other sign of a resumption has been tried.

## Test
None is expected to fail. A later check passed, but counted each stall from a region's last step.
