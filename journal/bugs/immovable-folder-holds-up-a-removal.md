# A folder that could not be renamed held up a removal or a move, in silence

## How it showed
An independent test of the fixes suspected it from the code, and the test below showed it.

## Cause
A role's old folder is renamed before it is deleted. One that could not be, such as a mount point, stayed a leftover. A node with a leftover is not removed, and gets no replica of that role. Only its own log said why.

## Fix
A leaving node does not count a folder that it was told to delete, and could not. The order itself shows that nothing needs the folder.
A replica must still not start on old votes, so a move to such a node waits. `status` and the command now say which folder to delete.

## Test
`a_folder_that_cannot_be_renamed_is_named_by_a_move_and_holds_up_no_removal`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
The folder stays on the removed machine, whose log names it.
