# One writer can fill the disks, and take a store past its memory

## How it showed

The documents admitted it. No quota limits what a token stores, so one writer can fill every disk, and all writers are then refused.
A store's memory also grows with its data, by about 2% of it, and by more with long keys. In the test, a store that is given 1 MiB takes 3 as it opens.

## Cause

Nothing records which holder wrote an entity, and entities are shared among holders. The filters and indexes of a store's tables stay in memory, and are never paged out.

## Not fixed

No fix was built. A quota of storage needs an owner for every version, counted alike on every replica. Paging needs tables whose indexes are split into blocks, which is a new format and a new read path.
A full disk [loses nothing](../full-disks.md), and `status` warns of it first.

## Test

`a_store_keeps_within_its_memory_however_much_it_holds`, in `crates/stores/tests/growth.rs`, is expected to fail.

## Cost

None.
