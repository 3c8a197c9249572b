# `status` said `Healthy` while a new shard was stuck

## How it showed
An independent test of the operator's tools found it by reading. With a new index's disk hung, `index add` waited, and `status` had no problem.

## Cause
Being stuck was taken for a step of filling, which `status` leaves out for a set that does not serve.

## Fix
It no longer is.

## Test
`status_names_a_new_shard_that_does_not_open`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
`status` has a problem for as long as a new or retiring copy takes over half a second to answer, as it does for any other.
