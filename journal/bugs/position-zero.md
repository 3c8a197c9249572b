# An import and position 0

## How it showed
1. A read, search or history at position 0 gave nothing before an import, and the imported data after it. A transaction on a read at 0 always expired. A watch that began before the import never heard of it.
2. Once every answer at 0 had been made empty, a history still listed the import at position 0. Clicking that change in the console said that the entity had never been written.
3. The first attempt at that made the import the state at 0, and so brought back the first fault.

## Cause
An import takes position 1, but its attributes have version 0, so the stores keep and show them at position 0. The first fix hid that from reads, and not from histories.

## Fix
Position 0 is always empty, and a history lists an import at 1. The gateway maps it as it builds a history's page, in `reading::history`, so every interface and every old archive gets it, and nothing stored changes.
Page tokens still hold the archive's own position, so old ones work. The documented DuckDB view does the same mapping for those who read the files.

Hubs tell gateways whether the log began with an import. A gateway that knows answers a query at 0 itself, and a watch after 0 is `too_old`, since no entry tells of the import.
A store may have the import before its gateway has heard. An answer at 0 that shows data is then asked again at 1, or replaced by the empty one if it must be at 0.
A transaction's read at 0 is always re-checked, and the import overtakes it at 1. It is rejected if something that it read was imported, and otherwise goes on.

## What failed
The import was made the state at position 0 (0e478661), to keep the released API's "0 in histories". A caller whose bookmark covered nothing had seen the empty state, so it was refused with `too_old`.
The wrong guess was that the bookmark tells who has seen the empty state. An independent review showed that it does not: a client library's bookmark moves on with any other call, and a plain HTTP caller has none.
Both got two different answers at one position. It also needed a flag on every task, and a special case in the simulator's oracle that excused exactly this.

| other choice | why not |
|---|---|
| Every query at 0 is `too_old`. | It broke the promise of reads and histories at any past position, and the audit's `the_past_is_kept` caught it. |
| Every answer at 0 is empty, and histories say 0. | A history then names a position at which a read finds nothing. |
| Imported attributes have version 1 too. | Version 0 is documented as the mark of an import, and is in stores, digests and SQL rows. No condition takes a version, so it decides no verdict. |
| The archive stores the import at 1. | Its objects never change, so old archives would need the mapping anyway. |

## Test
`crates/server/tests/import.rs`: `an_import_leaves_position_zero_empty_and_overtakes_what_was_read_there`, `a_caller_that_read_the_empty_cluster_is_never_given_another_state_at_position_zero`
and `a_read_at_the_position_of_each_change_in_a_history_shows_that_change`. `crates/roles/tests/gateway/positions.rs`: `imported_data_is_never_given_as_the_state_at_position_zero`.
The simulator's oracle and the checker hold every history to it, and `testing/interop/test_old_data.py` holds old archives to it.

## Cost
A program that knew an import by position 0 in a history must look for 1.
Version 0 is a mark, and not a position to read at: a read there finds nothing, and a transaction that claims to have read an imported attribute there is rejected.
A watch of an imported cluster must start after 1, or from a snapshot.
