# Python took one address in `other_regions` letter by letter

## How it showed

An independent test of the client libraries read this. An independent test of the clients and connectors then showed a failover that dialled hosts named `1`, `2` and `7`.

## Cause

The string was unpacked as a list of regions.

## Fix

One string is one region, as it is one key or one gateway elsewhere.

## Test

`test_one_address_is_one_other_region` in `testing/interop/test_python_calls.py`.

## Cost

None.
