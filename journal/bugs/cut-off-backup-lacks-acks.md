# A backup in a cut-off region succeeded without the others' acks

## How it showed
An independent test of backups. `backup` ran in a region that was cut off, exited with 0, and had 100 of 200 acked entities.

## Cause
The target was the newest position among the nodes that answered a poll within a second. Nodes that did not answer counted as having nothing newer.

## Fix
The target comes from a `latest` read, through any gateway, of the key-value store or the archive. The configuration, whose attributes the backup records, is read through a quorum. If either fails, the run still saves what is in reach, and then exits with 1.

A flag for "whatever is in reach" was the other choice. But the run that matters most is the scheduled one just before a disaster, and nobody is there to add a flag to it.

## Test
`test_a_backup_that_reaches_only_a_cut_off_region_saves_what_it_can_and_fails`, in `testing/interop/test_backup_faults.py`.

## Cost
Two reads at each gateway for each run. A backup fails while no gateway runs, or while the log has no quorum.
