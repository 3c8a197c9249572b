# A search at an old position stalls the index

## How it showed
An independent test of the stores searched a minute back for an entity that had 5,700 writes a second. Each search took 170 ms under the index's lock, and writers were refused.

## Cause
To find a column's last change at a position, the search walked back through every later one, for each term.

## Fix
One change in 64, chosen by a hash, is a shortcut into its chain. A walk that passes eight steps takes the shortcut nearest its position, and has about 64 more.
A second link in every change would have done too, but a change would have grown from 24 bytes to 32.

Changes that have overflowed are still walked one by one, in the engine's memtable.

## Test
`a_hot_entitys_last_change_at_any_position_is_found_in_few_steps`, in `crates/stores/src/index/recent.rs`. It counts the steps.

## Cost
One hash of four bytes for each change that has a predecessor, and one for each that is dropped. The shortcuts take about half a byte for each change.
