# A code became a number on days when it looked like one

## Who found it
An independent trial by a new user.

## How it showed
The tariff code `8471.30` became 8471.3, and the postcode `80331` an integer, where earlier days' were text. A search then found only some rows.

## Cause
A column's type was inferred from one run's cells alone.

## Fix
An import is refused if it would make numbers or booleans of a column that the cluster has only as text, in the first thousand entities under its prefix. `--text` or `--retype` settles it. A note also names any column that loses a final 0.

Taking the cluster's type unasked was turned down. It is one more guess, and a resumed import must make the same writes.

## What is left
The first file of a feed has nothing to be held against, so its codes still need `--text`.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_codes_that_look_like_numbers_do_not_replace_text`, which failed first.

## Cost
One scan of a page before an import of CSV. A file of prices gets one note for each such column.
