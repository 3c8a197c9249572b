# An export from before a purge lacked entities in silence

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
`export --at` had 1,499 of 1,500 entities, and exited with 0. A scan at that position said `redacted`.

## Cause
The Rust client's watch dropped the flag of a snapshot's pages.

## Fix
The watch keeps it, as `is_redacted`, and the export fails on any such page unless it is given `--redacted`. A pipelined read, which a gateway had left out of the same flag, now has it too.

## Test
[`test_old_erasures.py`](../../testing/interop/test_old_erasures.py): `test_an_export_from_before_a_purge_is_refused_unless_it_may_be_redacted`, which failed first.

## Cost
Such an export needs one more option, even if it lacks nothing.
