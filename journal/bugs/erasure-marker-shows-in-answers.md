# The marker of an erasure showed in scans and rejections

## Who found it
An independent test of the core's answers.

## How it showed
A scan with marks listed an entity that had no value and no mark. A rejection named the attribute `_meridian/erased`, which nobody had written.

## Cause
The marker was hidden by each encoder of cells, after paging, and not at all in conflicts.

## Fix
The marker is storage, and never an attribute. The builders of gets and scans, which every key-value copy and the archive share, leave it out before they count or page. The encoders' filter is gone. That also mends markers that are already stored with a mark.

A gateway drops the marker's conflict from a verdict as it arrives, wherever the same entity's removal is listed. The verdict in the log keeps its bytes.

## Test
The stores' [contract](../../crates/stores/tests/contract/compare.rs) now expects no marker in a get or a scan, with or without a mark, and failed first. So does the simulator's oracle. [`marks.rs`](../../crates/roles/tests/gateway/marks.rs): `a_rejection_names_an_erased_entitys_removal_and_not_its_marker`, which failed first.

## Cost
One comparison for each removed attribute that a read meets. During an upgrade, a store that is still old can show the marker as a removed attribute.
