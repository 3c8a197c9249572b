# The marks of removed attributes make a tiny entity unreadable

## Who found it
An independent test of the verdicts.

## How it showed
An entity had one value of four bytes, and 170,000 attributes that writes with an `as_of` had removed. A whole read failed with "the answer would pass 16 MiB", and each write to it ended every watch with `values` that covered it.

## Cause
A get counts a removed attribute that has a mark against the 16 MiB, as if it were a value. Marks never expire.

## Not fixed
Leaving such marks out of a large answer would be simple, and wrong. `data.proto` promises that a read lists every one, and a transaction's pre-read and a watch's `values` rely on them to tell which late writes lose.
A fix must let the answer say that it lacks marks, and have those two ask for the marks that they need by name.

## Test
Expected to fail: [`an_entity_can_be_read_however_many_of_its_attributes_were_removed_with_marks`](../../crates/stores/tests/kv/piles.rs).
