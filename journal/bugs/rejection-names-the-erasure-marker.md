# A rejection named the marker of an erasure

## Who found it
An independent check of a record of clients' requests.

## How it showed
A transaction read a whole entity, which was then erased. Its rejection listed a conflict on `_meridian/erased`.

## Cause
Changes and cells were filtered for the marker, and conflicts were not.

## Fix
A gateway drops the marker's conflict from a verdict as it arrives, wherever the same entity's removal is listed. The verdict in the log keeps its bytes. The stores still report it, so no conflict can go unseen.

## Test
[`marks.rs`](../../crates/roles/tests/gateway/marks.rs): `a_rejection_names_an_erased_entitys_removal_and_not_its_marker`, which failed first.

## Cost
One pass over a rejection's conflicts.
