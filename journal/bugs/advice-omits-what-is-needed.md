# Two pieces of advice left out what the operator needed

## How it showed
An independent test of the operator's tools saw both. Beside a cut-off zone, `status` advised starting replicas that all ran. And `restore` asked to be run again without naming its position, so a second run is refused if the backup has grown.

## Cause
The advice for a group with no leader named only one of its two causes. `restore` printed its position only on success.

## Fix
The first also names the network. Both of `restore`'s errors give the `--at` to use.

## Test
`replicas_that_run_and_know_of_no_leader_may_be_cut_off`, in `crates/admin/src/diagnosis.rs`, and `test_nor_while_one_gateway_does`, in `testing/interop/test_backup_faults.py`.

## Cost
None.
