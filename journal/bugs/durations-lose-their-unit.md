# An hour is two different numbers

## How it showed
An independent test of import and export imported an hour as `duration[us]` and as `duration[ns]`. One was a thousand times the other. A pandas period became 600.

## Cause
To Parquet these are bare integers. The unit is in Arrow's schema, which was not read.

## Fix
It is read, and every duration becomes nanoseconds, nested ones too. A period is refused.

## Test
`testing/interop/test_misread_files.py`, `test_a_duration_is_the_same_in_every_unit` and `test_a_period_is_refused_and_a_long_decimal_is_noted`.

## Cost
Nine more crates to build, for `arrow-ipc`. A duration of over 292 years is a bad row.
