# A write under an id that is in use gets `unknown`, and not `invalid`

## Who found it
An independent test of the core.

## How it showed
One call had two different writes under one id. The second was told that it might yet take effect.

## Cause
The leader defers it while the first is uncommitted, so the gateway sends another copy. A denial is final only if there has been one copy.

## Not fixed yet
The gateway could count the copies that have been denied. But an answer does not say which copy it is for, and may be duplicated, so the count could say "no effect" of a copy that is still on its way.
Numbering the copies takes a new format. Nothing was built.

## Test
[`denials.rs`](../../crates/roles/tests/gateway/denials.rs): `a_write_whose_id_was_reused_is_invalid_if_its_earlier_copy_was_deferred` is expected to fail.
