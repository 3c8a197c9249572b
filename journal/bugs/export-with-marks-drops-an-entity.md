# An export left out an entity, and put its values in the next one's row

## Who found it
An independent test of the core's answers.

## How it showed
An entity was erased with a `set_as_of`, as the guide advises, and later had a value of nearly 1 MiB. `export --marks` exited with 0. The entity was missing, and some of its values were in the next row.

## Cause
The erasure's marker took the transaction's mark, so stores listed it. It could be the only cell of a partial page. The encoder hid it after the page had been cut, so the client got a part with no attribute, and went on after the whole entity.

## Fix
The marker is storage, and never an attribute. The builders of gets and scans, which every key-value copy and the archive share, leave it out before they count or page. The encoders' filter is gone. That also mends markers that are already stored with a mark. A watch also fails on a part that has no attribute, in place of skipping the entity.

## Test
The stores' [contract](../../crates/stores/tests/contract/compare.rs) now expects no marker in a get or a scan, with or without a mark, and failed first. So does the simulator's oracle.

## Cost
One comparison for each removed attribute that a read meets. During an upgrade, a store that is still old can show the marker as a removed attribute.
