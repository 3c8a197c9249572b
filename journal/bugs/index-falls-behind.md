# One client's text stops everybody's searches

**Since [the one flow control](../reported-capacity.md):** fixed. Every write claims the resource `index_apply`, and is slowed once every running copy of a shard is too slow, as promise 20 now allows. `writes_that_every_index_is_too_slow_for_stop_no_search` passes. The rest of this page describes the code before it.

## How it showed

An independent review wrote light writes of varied text for a few seconds. All were acked, and every search in every
region was refused for minutes. The test of the largest fold of new words took minutes too, and was ignored.

## Cause

Only the key-value stores' queues gave [credit](../flow-control.md), so nothing slowed writers when every copy of an index
was behind. And an index whose memory was full flushed at once, reading every page of its zone, so new words made it
slower for good.

## Fix

- **The indexes' queue is reported apart:** the best copy of each shard, the worst shard of each region, and the lower
  median of the regions. So one slow copy slows nobody, unless it is the only one. At first only open regions counted, so with one
  region away the last open one's copy slowed the third's backlog. The rejoining region's index is then heard too.
- **A call pays for its terms** before its usual credit, from the first word.
  That includes transactions, copies and `indexed` values. There are four classes by size, and the largest yields first.
  Calls of under 32 terms always have 100,000 a second for each shard, and the peak needs about as many. Load that
  favours one shard gets one shard's rates.
- **This credit starts low and has a cap.** Without the cap an index took a million words a second, until a flush or a
  compaction cut that to a fraction; what had been let in then held searches for 2 to 4 s.
- In a region that is cut off the credit does not grow, and a backlog's folding yields to the same queue.
- **No apply waits for a flush.** What does not fit in memory [overflows to disk](text-cuts-search-history.md), and a
  flush does a bounded amount of work for each change. An overflowing index slows down before its saves would stall.

On one node, the review's flood for 150 s left a bystander's longest search at 0.16 s. On the demo, with all nine gateways
flooded, it was 0.6 s, and 0.8 s with texts of a megabyte. Writers of no text, or of a paragraph, waited 0.3 s at most.

## The longest texts

Each gateway lets one call in on an overdraft, however large. The shard's stripe leader and the sequencer in each region then
pace heavy requests, so six of the largest go in every 2 s. But that is by their size, whatever the indexes' queue, and a megabyte of text already costs the most that anything can.
Thirty gateways were each sent new words at one moment, as writes and transactions, with the whole cluster on six cores:

| in each write | in each transaction | the longest search, in each run |
|---|---|---|
| 1 MB | 1 MB | 0.42 s, 0.45 s |
| 1 MB | 2 MB | 0.99 s, 1.4 s |
| 2 MB, in two attributes | 2 MB | 2.3 s, 3.1 s |

So it was taken for no bug, until an independent review tried the last two.

Now a call of over 150,000 terms also needs a permit from the hub that leads its region's sequencer. Gateways get those in turn: one every 2 s, or every 30 s while the indexes are behind.
So three such texts go in together, and no more until the indexes have taken them. A gateway that no hub answers for a second goes without. In the simulator, with thirty gateways and indexes that need a quarter of a second for
each text, the longest search fell from 1.4 s to 0.8 s. The runs in the table have not been repeated.

An independent review found that one token could keep out all others' longest texts, by flooding the other gateways. They had permits in the order of asking, a text waits for only half of its timeout, and its gateway then lost its place.
Now the gateway that has gone longest without one is next. A hub cannot tell tokens apart, so a writer of many such texts still gets only its gateways' share.

## Not fixed

In two cases promises 20 and 23 cannot both be kept. While every copy of a shard applies more slowly than it is written to, its lag grows
without bound. Either the writers are slowed, against 20, or a search for what they wrote waits, against 23.

- Writes with little or no text are not slowed, so indexes that are too slow even for those hold searches up.
- Bulk text is slowed, even if the lagging copy is the only one in a cluster of one region. Ignoring that copy's queue would bring the first bug back to every such cluster.

Answering a `recent` search at the index's own position would not help. Its answer could be of any age; and a client library sends a bookmark,
which any read or write moves to the head, so its searches would wait all the same.

## Test

- `testing/sim/tests/overload.rs`: `text_that_every_index_is_too_slow_for_stops_no_search`, whose writes have 200 words.
  `writes_that_every_index_is_too_slow_for_stop_no_search`, whose writes have none, is still expected to fail. Also
  `slow_indexes_hold_up_no_write_that_has_little_or_no_text` and `one_slow_index_holds_up_no_text`.
- `crates/roles/tests/gateway/admission.rs`: `while_the_indexes_are_behind_only_those_who_write_much_text_wait` and its
  neighbours. For permits, `the_largest_texts_are_not_all_let_in_at_once_by_many_gateways` and the next two, and the tests in `hub/text_permits.rs`. `the_only_copy_of_an_index_slows_no_writer` is expected to fail.
  The first of those has thirty gateways and a real hub. It fails if the gateways wait for no permit, and also if the hub grants every one.
- `testing/sim/src/progress/texts.rs`: `the_leaders_pace_a_burst_of_long_texts_from_many_gateways` and `a_burst_that_the_indexes_are_too_slow_for_does_not_pile_up_before_searches`.
- `crates/log/tests/backlog.rs`: `it_yields_to_the_indexes_unless_one_region_has_an_index_that_keeps_up`. Also the next two.
- `crates/stores/tests/index/overtaken.rs`: `new_words_cost_the_same_however_many_came_before`.
- `crates/stores/tests/large.rs`: `the_largest_possible_fold_of_distinct_words_is_indexed_in_little_memory` now runs.

## Cost

Bulk text is limited to 300,000 words (about 2 MB) a second for each shard, divided by the root of the number of gateways
at each. Short writes are limited likewise to 500,000 terms. Where a shard has only one copy, that copy's lag slows bulk
text. The peer protocol has three more fields. The peak at a fiftieth of its scale had nothing refused; it was not run whole.

A text of over 150,000 terms waits up to a heartbeat for its permit, and longer behind others; it is refused once half its timeout has passed. There are two more messages, in `peer` 7.

By arithmetic, the whole peak sets 500,000 searchable values a second, a quarter of them descriptions of 3.3 words: about 790,000
terms. On eight shards and 24 gateways the cap is 25 times that, and the starting rate three times. The floor, at 800,000 less
some for skew, is just below it, so the peak may be slowed a little while two regions' indexes lag. A backlog's merge has no cap.
