# A command waits for ever once its token has lapsed

## How it showed
An independent test of the operator's tools let a token expire while `node replace` and `start --join` waited. Neither ended, or named the cause.

## Cause
A refusal of the token was taken for silence.

## Fix
When no node gives its status, `node`, `reshard`, `index` and `start --join` ask whether any refuses the token, and fail with its reason. Queued changes go on.

## Test
`a_command_that_waits_ends_once_its_token_is_refused`, in `crates/cli/tests/secured/changes.rs`.

## Cost
A second request to each node, in a poll that none answers.
