# `verify` named only the sound copy of two

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
Two shards' folders were swapped on one of two nodes. `verify` named the other node's copies, and counted the bad ones among those that agree.

## Cause
Swapped shards add up to the right total. So the gateway [hashed any sum that most copies did not share](swapped-shard-folders.md), and gave a tie to the last copy.

## Fix
Each store adds a hash to its digest for every entity that is not in its buckets. A copy with another shard's rows then differs by itself, and the vote is deleted.

## Test
[`strays.rs`](../../crates/stores/tests/strays.rs): `two_shards_that_hold_each_others_data_do_not_pass_for_sound`, for all four stores. It failed first, and replaces the gateway's test of that name. The gateway's `of_two_copies_that_differ_the_sound_one_keeps_its_sum` now has a tie in both shards.

## Cost
One more hash for each entity in a digest. The gateway is 30 lines shorter.
