# An import removed an attribute from every entity

## Who found it
An independent test of the connectors.

## How it showed
An export with marks was imported after one column had been dropped, or was named in `--ignore` by its column's name. The import removed that attribute from all 100 entities, and exited with 0.

## Cause
A name in `meridian:marks` with no value was taken for a removal. So was a renamed column, the key's own column, and an empty string that had been saved as CSV.

## Fix
An export names its removals in a column of their own, `meridian:removed`. A mark with no value and no such entry makes a bad row, unless the attribute is ignored or is the key. `--ignore` goes through the export's own names. An export of 0.4.0 that is unedited, by its checksum, still imports its removals.

Writing an empty column for each marked attribute was turned down. It would catch a dropped column, but not an emptied cell.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): `test_a_missing_value_is_no_removal` and `test_nor_is_an_attribute_that_is_ignored_under_either_name`, which failed first.

## Cost
An edited export of 0.4.0 cannot carry removals. No attribute may be named `meridian:removed`.
