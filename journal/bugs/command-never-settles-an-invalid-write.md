# The command never settled an invalid write

## How it showed
An independent test of the command line lost the answer to one. Each repeat with its `--id` exited with 4.

## Cause
A repeat took every error for unknown, even one with [`in_every_send`](invalid-request-never-settles.md).

## Fix
That one exits with 1.

## Test
`crates/cli/tests/calls.rs`, `a_repeat_that_is_invalid_in_every_send_is_settled`.

## Cost
None.
