# A saved id stays unknown in a restored cluster

## Who found it
[An independent check of the libraries](../check-of-the-libraries.md#what-was-found-and-left).

## How it showed
A request with a saved id was resent to a cluster that had been restored from a backup. It stayed `Unknown` for ever, even if the backup had it. A Java request with no saved id likewise cannot be settled once its client is closed.

## Cause
The id's stamp names the old log, so the new cluster refuses it. That says nothing of the earlier send, so the library cannot call it final.

## Not fixed
A restored cluster could answer `too_old` for a stamp of its former log, which sends the caller to the history. Java's guide asks for a saved id, or a client that stays open.

## Test
Expected to fail: [`test_a_saved_id_is_settled_in_a_restored_cluster`](../../testing/interop/test_restored_ids.py). Java's case has no test.
