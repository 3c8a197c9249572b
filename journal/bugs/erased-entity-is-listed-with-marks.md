# A scan with marks listed an erased entity

## Who found it
An independent test of erasure.

## How it showed
After an erasure with a `set_as_of`, a scan with `marks` and a watch's snapshot listed the entity, with no attribute.

## Cause
The store listed the erasure's marker, since it had a mark. The encoder hid that cell, but not its entity.

## Fix
The marker is storage, and never an attribute. The builders of gets and scans, which every key-value copy and the archive share, leave it out before they count or page. The encoders' filter is gone. That also mends markers that are already stored with a mark.

## Test
The stores' [contract](../../crates/stores/tests/contract/compare.rs) now expects no marker in a get or a scan, with or without a mark, and failed first. So does the simulator's oracle.

## Cost
One comparison for each removed attribute that a read meets. During an upgrade, a store that is still old can show the marker as a removed attribute.
