# One failed request left a removed node's archive in the bucket

## How it showed
An independent test of the connectors failed one listing during `node replace`. The command exited with 0 in silence, and the node's whole archive stayed. A review of the design had suspected it.

## Cause
A leaving node was held only while its look for old copies ran. A look that failed reported no leftover, and the steward took that for an empty node.

## Fix
A failed look is a finding of its own, which is clean through nothing. A leaving node looks again every 2 s for 30 s, and reports the failure as an impasse, which the command shows with the folder's name. It is then removed, since a server that has gone for good must not keep it.

Two other looks believed too much. An error in listing a removed node's folder counted as no history, and now stops a purge. A listing that leaves out the files that a manifest names is now a failure too.

## Test
[`test_s3_leftovers.py`](../../testing/interop/test_s3_leftovers.py): `test_a_leaving_node_outwaits_a_failure_or_has_its_copy_named`. [`s3/tests.rs`](../../crates/stores/src/s3/tests.rs): `an_unused_copy_whose_files_a_listing_leaves_out_is_not_taken_for_empty`.

## Cost
Removing a node whose database or bucket is down takes 30 s more.
