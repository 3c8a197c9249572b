# An import with `--restart` began again, when told that it would go on

## How it showed
An independent test of import and the command line stopped the cluster under `import --restart`. The message said that the same command goes on from there. It wrote every row again, over a newer write.

## Cause
`--restart` dropped any progress, also that of the run which it had begun itself.

## Fix
The message says to leave it out. If it is left in, as a retrying script does, the command is refused while that run can go on: it may mean either.

## Test
`test_nor_because_restart_was_left_in_its_command`, in `testing/interop/test_transfer.py`.

## Cost
To restart twice in a row, the progress file must be deleted. The message names it.
