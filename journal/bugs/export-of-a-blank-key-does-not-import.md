# An export with a blank key did not import

## Who found it
An independent test of the clients and connectors.

## How it showed
An entity whose key was one space was exported, and the import left it out as a row with no key.

## Cause
A key of white space counted as missing in every format.

## Fix
A key in an unedited export is taken as it is.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_an_export_of_a_blank_key_imports`, which failed first.

## Cost
None.
