# During a change, `status` advised a restart

## How it showed
A trial of the console in a browser ran `reshard` and `index add`. For a second there were six problems, with advice to give every node the same cluster file and restart.

## Cause
A node that had yet to start its new roles looked like one that was started from another file.

## Fix
After the first change no node goes by its file, so such a node is said to be catching up.

## Test
`a_role_that_a_change_has_yet_to_start_is_no_reason_to_restart`, in `crates/cli/tests/processes/operating.rs`.

## Cost
None.
