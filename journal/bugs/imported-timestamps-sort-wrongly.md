# Imported timestamps sort out of order

## How it showed
Two independent tests, of import and export and of faults that other databases' users have reported, imported 10:00:00 and 10:00:00.25 in UTC. The earlier sorted last. Three `INT96` keys 100 µs apart became one.

## Cause
The number of decimals went by the value, and `Z` sorts after a point. The library's rows cut `INT96` to milliseconds.

## Fix
A timestamp with a zone always has nine decimals. A width for each unit would missort two files. Those with no zone already sorted, and are unchanged. `INT96` is read as its twelve bytes.

## Test
`testing/interop/test_misread_files.py`, `test_timestamps_sort_in_time_order_whatever_their_units`.

## Cost
The texts differ from those of earlier imports, which must be repeated. A year outside 0 to 9999 is a bad row.
