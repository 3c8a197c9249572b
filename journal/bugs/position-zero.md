# position-zero

## How it showed
A read, search or history at position 0 gave nothing before an import, and the imported data after it. A transaction on a read at 0 always expired. A watch that began before the import never heard of it.

## Cause
An import takes position 1, but its attributes have version 0, so the stores show them at position 0 too.

## Fix
Once there has been an import, the gateway itself answers a query at position 0, with the empty state. A watch after 0 is `too_old`, with 1 as the oldest kept. Hubs tell gateways whether the log began with one.
A store may have the import before its gateway has heard, so any answer at 0 that shows data is treated in the same way. So every answer at 0 is empty.

The first fix made queries at 0 `too_old` as well. That broke the promise of reads and histories at any past position, and the audit's `the_past_is_kept` caught it.

A transaction's read at 0 is always re-checked, and the import overtakes it at 1. It is rejected if something that it read was imported, and otherwise goes on. It expires only if it was on its way at the time.

Giving imported attributes version 1 would have changed all four stores, and a watch would still have needed the error, since an import is in no entry.

## Test
`crates/server/tests/import.rs`, `an_import_leaves_position_zero_empty_and_overtakes_what_was_read_there`.
`crates/roles/tests/gateway/positions.rs`, `imported_data_is_never_given_as_the_state_at_position_zero`.

## Cost
A watch of an imported cluster must start after 1, or from a snapshot. `peer` has a new version.
