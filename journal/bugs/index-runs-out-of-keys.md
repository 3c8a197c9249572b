# An index shard stops for good at 2^32 keys

## How it showed

An independent review read it in the code. A key keeps its doc id after its entity is removed, and the next key past 2^32
stopped the node: at every start, and in every region.

## Cause

Doc ids had 32 bits.

## Fix

They have 48 on disk. Their directory alone would then take two petabytes. The recent changes in memory keep 32 bits, so
the changes of a later key always [overflow](text-cuts-search-history.md). The directory's cache no longer has a slot
for every key page.

## Test

`crates/stores/src/index/directory.rs`: `a_shard_goes_on_past_four_billion_keys`. It starts from a count just short of
2^32; no shard of that size was built.

## Cost

Two more bytes for each key, on disk and in the cache, and a new version of the index's format. Keys past 2^32 are slower to
write and to search.
