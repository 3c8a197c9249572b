# A new node refused to start in a cluster that had finished its upgrade

## How it showed
An independent test of the upgrade to edition 4 started two nodes with empty disks at once, one of 0.4.0 and one of this build, in a cluster that 0.3.0 had founded. The second exited, and said that the cluster wrote edition 2.

## Cause
An emptied node of 0.4.0 goes by the cluster file at first, and so answers in edition 2. One such answer was believed.

## Fix
An answer in any later edition ends the check. After an answer in edition 2, the other nodes have two seconds to give one.

## Test
[`upgrading.rs`](../../crates/cli/tests/processes/upgrading.rs): `a_node_of_release_0_4_0_that_has_missed_the_finish_stops_no_other`.
