# A founding that was killed stayed at edition 1

## How it showed
A lead from a review of [the fix for hand-written files](new-cluster-founds-edition-1.md). A second `init --found` said only that the cluster was already bootstrapped.

## Cause
The edition was raised after the bootstrap, which a second run refuses.

## Fix
A second run goes on from there while the log is empty. A cluster that has been written to cannot be told from one of 0.2.0 in the middle of an upgrade, whose way back must stay open. There the command fails, and names `upgrade finish`.

## Test
`a_second_run_takes_the_newest_edition_unless_the_cluster_is_in_use`, in `crates/cli/tests/processes/founding.rs`.

## Cost
One more poll of the nodes, for a file with no `edition`.
