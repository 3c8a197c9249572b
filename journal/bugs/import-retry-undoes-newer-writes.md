# A retried import undid newer writes

## Who found it
An independent trial by a new user.

## How it showed
One bad row made `import` exit with 1, as an outage does. A job ran it again, and it wrote `booked` over a newer `delivered`.

## Cause
The progress was deleted at the end of any run, even one that failed for its bad rows.

## Fix
Such a run keeps its progress, marked as finished. The same command then writes nothing, and reports the same rows. An exit code of its own was turned down, since jobs retry on any failure.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_an_import_with_a_bad_row_writes_nothing_when_it_is_run_again`, which failed first.

## Cost
A small file stays in the folder of progress for each such import. Writing the same file again needs `--restart`.
