# Stores used up the open files

## How it showed
Under a limit of 1,024 files, three writes a minute stopped a node in under three hours.

## Cause
Each save adds a table that the stream and the index's change log never compact, and each engine kept up to 512 open, whatever the limit.

## Fix
All the engines of a process together keep at most a quarter of its limit open. Other tables are opened for each read, as those past 512 always were.

## Test
[`open_files.rs`](../../crates/stores/tests/open_files.rs): `three_writes_a_minute_for_three_hours_fit_in_a_thousand_open_files`.

## Cost
Under a low limit, more reads open a file.
