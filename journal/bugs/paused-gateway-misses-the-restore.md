# A gateway that missed a restore ran resends again

## Who found it
An independent check of clients' records against the promises.

## How it showed
A node was paused during `restore`, which exited with 0. Resends with no stamps waited in its socket, and ran again when it woke. So it was with a node that had been down, and whose own hub had yet to catch up.

## Cause
The gateway took the log for empty, and so knew of no [former log](../former-log.md). [The command](cut-off-region-reruns-a-resend.md) asked for only one gateway in each region.

## Fix
`restore` exits with 1, and names the node, until every gateway has heard of it. A gateway never unlearns that while it runs.
One that starts later [needs proof](restarted-gateway-misses-the-restore.md) that the log is empty.

A barrier before each such id, while the log seems empty, would let the command succeed beside a dead node. But a new cluster's regions could then take no `regional` write with such an id while they were cut off.

## Test
`test_nor_while_one_gateway_does`, in `testing/interop/test_backup_faults.py`. `an_id_with_no_stamp_waits_while_a_hub_that_is_starting_shows_an_empty_log`, in `crates/roles/tests/gateway/stamps.rs`.

## Cost
A restore beside a dead gateway restores the data, but succeeds only once that is back or has been removed.
