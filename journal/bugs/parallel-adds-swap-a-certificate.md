# A refused `node add` overwrites another's certificate

## How it showed
An independent test of the operator's tools added two machines at once. Both chose the same name. The loser's certificate replaced the winner's, which then waited for ever.

## Cause
A certificate was written before its node was admitted, by a configuration that might be out of date.

## Fix
The command locks `authority.lock`, confirms the configuration, and holds the lock until the admission has committed. Writing the certificate after the admission was not chosen: a `start --join` that is waiting needs it at that moment.

## Test
`of_two_commands_that_add_one_name_the_loser_writes_no_certificate`, in `crates/cli/tests/secured/changes.rs`.

## Cost
One more quorum read. The loser is still refused, and must be run again.
