# A killed import went on after other contents had replaced its rows

## Who found it
An independent test of the later fixes after 0.4.0.

## How it showed
An import was killed, the same path was imported with other contents, and the first contents came back. That import went on and exited with 0, but over 30,000 of 200,000 rows kept the other values.

## Cause
Only [finished progress](import-skips-a-file-that-comes-back.md) was dropped when a path's contents changed.

## Fix
Unfinished progress is marked as overtaken, and then needs `--restart`.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_an_import_that_other_contents_have_overtaken_does_not_go_on`.

## Cost
About 15 lines.
