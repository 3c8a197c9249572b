# Only the command refuses a retention of zero

## How it showed
An independent test of suspected faults sent one to `/admin/amendment`. It committed, and all history was deleted.

## Cause
The check was in the command's parser alone.

## Fix
`Cluster::apply` refuses it.

## Test
`a_retention_of_zero_is_refused`, in `crates/model/src/cluster/change/tests.rs`.

## Cost
None.
