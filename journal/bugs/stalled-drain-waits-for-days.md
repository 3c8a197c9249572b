# A move whose drain had stalled could be put off for days

## How it showed
An independent test of the operator's tools read it in the code.

## Cause
The next try was put off for `--repair-after`, which an operator who wants no repairs sets very high.

## Fix
It is put off for a minute at most.

## Test
`a_drained_replica_is_given_back_while_its_group_commits_nothing`, in `crates/steward/src/tests/waits.rs`, now runs with a `--repair-after` of a week.

## Cost
A group that stalls at every drain does so once a minute, as it does by default.
