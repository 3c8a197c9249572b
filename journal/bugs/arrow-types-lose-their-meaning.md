# `Int128` became bytes, and `bool8` an integer

## How it showed
An independent test of import, with files from polars and pyarrow. There was no note.

## Cause
Only Arrow's schema in the metadata names these types, and it was read only for durations and periods.

## Fix
They become an integer and a boolean, and Arrow's UUID becomes text. An integer that needs over 64 bits makes a bad row. Any extension type that is not known gets a note.

## Test
`testing/interop/test_misread_files.py`, `test_an_integer_of_128_bits_is_an_integer` and `test_a_type_that_only_arrows_schema_names_keeps_its_meaning`.

## Cost
Such columns must be imported again, for old and new values to agree.
