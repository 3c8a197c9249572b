# Two restores at once left a hole in the history

## How it showed
An independent test of the operator's tools. One restore stalled, a second began from another backup at the same position and was ended, and the first went on. It exited with 0, as did `verify`, with 200 of 300 entities.

## Cause
A copy knew an upload by its history and the number of its next chunk. Two backups of one history end their objects at different positions.

## Fix
Each sending has a random number, and a node takes only the chunks of the one that began last.

## Test
`test_two_restores_of_one_history_do_not_mix_their_chunks`, in `testing/interop/test_backup_faults.py`.

## Cost
Nothing. Both the command and the node must have the fix.
