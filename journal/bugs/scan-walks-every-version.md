# A scan read every old version of a hot key

## Who found it
An independent test of the stores.

## How it showed
A scan of ten entities took 120 to 760 ms beside a key with 600,000 retained versions, where it should take 2. At ten such scans a second, 19 to 75% were refused.

## Cause
The iterator read, and was charged for, every row of a key, even after it had met the key's image. A whole read of an entity of over 64 KiB did the same for each attribute.
The first page of a history decoded all of its entity's unsaved writes, to look for an erasure.

## Fix
Once the rows that it has passed over have cost as much as a seek, the iterator opens its range again after that key. So it never pays over twice the lesser of the two.
That takes a new snapshot, which is used only if the query's position is still kept afterwards. The search for an erasure decodes only removals.

## Test
The three tests of old versions in [`piles.rs`](../../crates/stores/tests/kv/piles.rs) count the work.

## Cost
None for a key with under about 250 old versions. Above that, one seek in every file.

## What is left
A scan at an old position still walks the versions that are newer than it. A digest and the copying of a live view walk all of them, since they may outlast their position.
