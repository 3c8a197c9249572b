# An export failed on a gateway of 0.3.0

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
A plain `export` failed with "field 1000 is of a later release", before or during an upgrade.

## Cause
An export now asks for marks by default, which that release refuses.

## Fix
A shard whose scan gets that refusal is scanned without asking. The cluster file's edition cannot decide it, since the file may be old.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): `test_an_export_needs_no_gateway_that_knows_marks`.

## Cost
Ten lines, which can go when 0.3.0 no longer upgrades directly.
