# An import and position 0

## How it showed
First, a read, search or history at position 0 gave nothing before an import, and the imported data after it. A transaction on a read at 0 always expired. A watch that began before the import never heard of it.

Then, once every answer at 0 had been made empty, a history still listed the import at position 0, and its attributes had version 0. Clicking that change in the console said that the entity had never been written.

## Cause
An import takes position 1, but its attributes have version 0, so the stores show them at position 0 too. The first fix hid that from reads, and not from histories or versions.

## Fix
The import is the state at position 0, for reads, searches, scans and histories alike. Such an answer's bookmark covers position 1.
The empty state that it replaced cannot also be given. So a query at 0 whose bookmark is from before the import is `too_old`, and so is any watch after 0. Hubs tell gateways whether the log began with an import.
A store may have the import before its gateway has heard. An answer at 0 that shows data is then asked again at 1, or refused if it must be at 0, since other shards may lack their part.

A transaction's read at 0 is always re-checked, since it may have seen the empty state, and the import overtakes it at 1. It is rejected if something that it read was imported, and otherwise goes on.

| other choice | why not |
|---|---|
| Every query at 0 is `too_old`. | It broke the promise of reads and histories at any past position, and the audit's `the_past_is_kept` caught it. |
| Every answer at 0 is empty. | Histories and versions then name a position at which a read finds nothing. |
| The import is listed at 1, with version 1. | It is the only choice under which position 0 never changes. But the released API says 0, in histories, versions and the archive's files, and the checkers, outside ones too, hold it to that. |

## Test
`crates/server/tests/import.rs`, `an_import_is_the_state_at_position_zero_and_overtakes_what_was_read_before_it`.
`crates/roles/tests/gateway/positions.rs`, `part_of_an_import_is_never_given_as_the_state_at_position_zero` and `position_zero_is_gone_for_a_caller_that_saw_it_before_an_import`. The simulator's oracle checks answers at 0 against the import.

## Cost
A watch of an imported cluster must start after 1, or from a snapshot.
A caller that read the empty cluster, and asks at 0 again with no bookmark or a later one, gets the import.
