# The systemd unit could not start a new machine, or get renewed secrets

## Who found it
An independent trial by a new user.

## How it showed
The unit's command line gave "the cluster file has no node named east-4" on a machine from `node add`. And the runbook's `share` unpacked secrets into a login's home, where the unit does not look.

## Cause
The unit had no place for `--join`, and `share` had one destination.

## Fix
The unit takes further options from `MERIDIAN_OPTIONS`, and `share` takes its destination from `UNPACK`. The line that `node add` prints names the secrets that a secured cluster needs.

## Test
[`test_operations.py`](../../testing/interop/test_operations.py): `test_the_systemd_unit_starts_a_machine_that_the_cluster_file_lacks`, which failed first. It runs the unit's command line, and not systemd. No test runs `share` with `sudo`.

## Cost
None.
