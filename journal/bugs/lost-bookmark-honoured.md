# A bookmark for an ack that was lost with a restored region was honoured

## How it showed

West was cut off, gave a `regional` ack, and was put back from snapshots that were older. It lacked nothing that the others had, so it rejoined by itself.
A read with the ack's bookmark was then answered without the write, in every region, with or without `--restored`.

## Cause

A bookmark named a block by its region, epoch and number. The restored region used the lost numbers again in the same epoch, so every gateway took the bookmark for merged.

## Fix

The region cannot know that it lost anything, and a new epoch after each power cut would drop the acks that had survived. So an epoch is divided into **generations**
([`generations.rs`](../../crates/model/src/generations.rs)). A sequencer's leader that has seen no block since it started draws a new one, and seals a block at once. Every block, and so every regional ack, names its generation.
Each fold's layout has the last block of each, and a gateway answers `invalid` to a bookmark that goes past it.

- The block's term is compared too. A snapshot may hold a deposed leader's blocks, under numbers that its successor went on to ack.
- An ack names the last real block, and no longer Raft's empty record after it, which has no generation.
- Bookmarks that are joined keep a block of each generation, so that a later ack cannot hide a lost one. Within a generation they keep the highest number and the highest term, or a deposed
  leader's block could (`a_deposed_leaders_block_does_not_hide_a_lost_one_in_a_bookmark`).
- A write skipped waiting for its own region's blocks. It now does so only for those that a hub says the log has. One that is already on its way when the loss shows is given up.
- A fold has only the last 16 generations of each log. A good bookmark from an earlier one was refused as lost, which on a single node took only 16 restarts. Those are now *retired* to
  [the history](../../crates/model/src/history.rs), which gateways also have (`a_regional_acks_bookmark_is_judged_rightly_after_any_number_of_restarts` in [`divergence.rs`](../../testing/sim/src/divergence/bookmarks.rs)).
- An independent review found that each progress message then repeated all that had been retired since the last write, without limit, as on an idle node that restarts in a loop. A gateway now says how many it has, and gets the rest
  in pages (`retired_generations_are_passed_on_in_pages_and_only_once` in `history.rs`).

## Test

`a_bookmark_for_an_ack_that_was_only_on_lost_disks_is_refused` in [`restarts.rs`](../../testing/sim/src/restarts/lost_acks.rs). The simulator's seeds from 240,000,000 on
[restore a region without telling it](../../testing/sim/src/snapshots.rs), under clients that keep their bookmarks, and catch the planted `KeepGeneration`.

## Cost

A few bytes in each block and bookmark, and about a dozen for each remembered generation in every verdict batch and progress message. The `records`, `checkpoints`, `peer` and `bookmark` formats changed.

Each retired generation takes about 20 bytes of the hubs' checkpoints, for ever. A write that survived in its stripe, but whose block did not, is merged
although its bookmark is refused. The error used to say that the write was lost, which an independent review found to be false there. A bookmark names a block and not its writes, so a gateway cannot tell; and to drop
the batch instead would drop writes that had survived a power cut. So the error now says that it may have been lost, and to settle it by its id
(`a_write_whose_bookmark_is_refused_may_yet_be_merged_and_its_id_settles_that` in [`divergence.rs`](../../testing/sim/src/divergence/bookmarks.rs)).
If a whole generation was lost, its bookmarks wait and time out until the log passes their numbers, and are `invalid` from then on.
