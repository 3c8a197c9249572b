# A pipelined read from before a purge had no flag

## Who found it
An independent test of the core.

## How it showed
A pipelined read of a hot attribute at a purged position lacked an erased entity, and did not say `redacted`.

## Cause
The gateway's list of the replies that may be redacted left out that of a pipelined read.

## Fix
It has that reply too.

## Test
[`restored.rs`](../../crates/roles/tests/gateway/restored.rs): `a_pipelined_read_from_before_a_purge_says_that_it_is_redacted`, which fails without the fix.

## Cost
None.
