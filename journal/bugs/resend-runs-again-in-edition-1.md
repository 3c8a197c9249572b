# A resend with no stamp ran again after a restore into edition 1

## Who found it
A review of the fault model's limits.

## How it showed
`restore` gave a warning, and exited with 0. A request that the backup had then ran a second time. The old log's lost positions and misdated times were answered too.

## Cause
Edition 1 has no place for [the former log](../former-log.md).

## Fix
`restore` refuses such a cluster before it changes anything, and says to run `upgrade finish`.

Having gateways refuse every id with no stamp, after any restore with no former log, was turned down. Nodes of 0.2.0 would not, and the clients of a cluster that 0.2.0 restored would stop working at its upgrade.
Such a cluster is mended by a backup and a restore, as the changelog says.

## Test
`test_no_restore_goes_into_an_edition_that_would_run_a_resend_again`, in `testing/interop/test_old_backups.py`.

## Cost
A restored cluster cannot go back to 0.2.0.
