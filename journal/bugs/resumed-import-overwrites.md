# A resumed import undoes newer writes

## How it showed
An independent test of the leads in a review of the code killed an import, changed the rows that had arrived, and resumed it in another region, or once its ids were forgotten. Up to 31,000 acked writes were undone, with status 0.

## Cause
The checkpoint had only counts. A resend got a fresh stamp, so it was new to another region, and to a table that had forgotten the name. After `too_old`, the write was sent again with a new id.

## Fix
Each batch's name and stamp are synced to the checkpoint before it is sent. A later run resends it unchanged, to the stamp's region, as the same holder. After `too_old` the stream says which writes ran, and only the others get new ids, which are saved first too.

The first version failed a run of 200,000 rows with kills, under a quota of 1 MiB. The import's own 32,000 ids in flight pushed each other out. A token that could not read was stopped with no kill, and in one of 207 histories a later row had passed an earlier one that was too old.
Calls are now sized to a quarter of the quota. One entity's writes get falling sequences, since the lowest are forgotten first.

| other choice | why not |
|---|---|
| One stamp for a whole run, synced once | The stream would have to reach back to the run's start. |
| Compare the rows with the entities' values | A value that was changed and changed back looks unwritten, and one that was removed too. |
| No key twice in a call | A log of one entity's events would take a round trip for each row. |

## Test
`testing/interop/test_transfer.py`, `test_a_resumed_import_undoes_no_newer_write` and `test_rows_of_one_key_keep_their_order_if_some_ids_are_forgotten`. `crates/cli/tests/secured/quotas.rs`, `an_import_fits_the_least_quota_of_a_token_that_cannot_read`.

## Cost
Each call waits for two syncs of the checkpoint, which calls share. That was not timed. An import with rows in flight cannot go on while their region is away, or if their ids are forgotten and the stream cannot be read. It stops, and names `--restart`.
