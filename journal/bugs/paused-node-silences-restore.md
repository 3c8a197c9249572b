# A restore waited a minute for a paused node, in silence

## How it showed
An independent test of the fixes to backups. A restore of one entity took 68 s, and said nothing.

## Cause
Each chunk waits up to 60 s for every copy, and only the later wait for the stores printed anything.

## Fix
A copy that has not taken a chunk after 30 s is named.

## Test
`test_a_restore_names_a_copy_that_does_not_take_the_backup`, in `testing/interop/test_restore.py`.

## Cost
Nothing. The minute is still spent.
