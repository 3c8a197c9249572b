# An import skipped a file whose contents came back

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
A daily file always had one bad row. When Wednesday's was the same as Monday's, the import wrote nothing, and the cluster kept Tuesday's values.

## Cause
The progress of an import with a bad row was kept for ever, so that [a retry writes nothing](import-retry-undoes-newer-writes.md).

## Fix
An import deletes the finished progress of the same paths with other contents.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_a_file_whose_contents_come_back_is_written_again`.

## Cost
About 20 lines, and a look at each file in the folder of progress.
