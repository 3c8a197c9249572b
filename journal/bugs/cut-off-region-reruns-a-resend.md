# A region that missed a restore ran a resend again

## How it showed
An independent test of the fixes to backups. One region of the new cluster was cut off during a restore, which exited with 0. A `regional` write with no stamp was resent there, and ran again over a later write.

## Cause
That region took the log for empty, and so knew of no [former log](../former-log.md). The command left out the nodes that did not answer.

## Fix
The other regions are still restored, and serve. But the command exits with 1, and names the region, until a gateway in each has heard of the restore. The manual allows no writes before it has succeeded.

Gateways could instead refuse such ids whenever the log is empty. But a new cluster's regions must take `regional` writes while they are cut off.

## Test
`test_a_restore_does_not_succeed_while_a_region_takes_the_log_for_empty`, in `testing/interop/test_backup_faults.py`.

## Cost
The command must reach every region, as `init --found` must.
