# Searches in transactions walked wide writes, and stopped every region

## Who found it
An independent test of the core's verdicts.

## How it showed
Six transactions each wrote 32,000 attributes of a search's hit. Then 500 small ones, each with that search 16 times, held another region's commit for 20 to 26 s.

## Cause
The index of values named a write, but not the place in it. So each search walked every attribute before its own, and was charged for one key and one value.

## Fix
The index keeps the offset. No charge has changed, so old folds keep their verdicts, and no edition is needed.
Building the index still walks a write, once for each attribute that is searched by. The cluster's configuration bounds those.

## Test
[`recent/tests.rs`](../../crates/certifier/src/recent/tests.rs): `finding_a_value_takes_few_steps_however_much_else_its_write_has_set`. It took 26,004 steps, and may take 100.

## Cost
Four bytes for each indexed value in the conflict window.
