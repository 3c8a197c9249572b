# prompt-subscriber-falls-out

## How it showed
A subscriber in a rejoining region got a final `too_old` for a position that its region's stream still kept. The same request succeeded ten seconds later.

## Cause
The region's copy was catching up, so the query went on to another region's, and the first `TooOld` from any copy ended the call. Copies keep different ranges, and one that is behind keeps the oldest.

## Fix
For a watch, and for a search or a scan at a fixed position, which includes later pages, the position is gone only when each of the region's own copies has said so (`QueryRouter::may_be_kept`).
Until then the call waits, and at its timeout is refused. A watch then asks that copy for what it has already, and not for the gateway's head.
A copy that has answered nothing for 30 s is taken to be down, so that a subscriber who really has fallen out is told.

An independent review found that such a wait kept its query slot. So 64 searches at a dropped position stopped every other search of that shard, for as long as the region's own copy was waited for. Sixteen large ones did the same to every large query. A light query now gives its slot up, and a costly one queues again for each try.

Reads need none of this: they go on to the archive, or to a later position.

## Test
`crates/roles/tests/gateway/retention.rs`, `a_position_that_other_regions_have_dropped_is_served_by_a_copy_that_is_catching_up` and `a_copy_that_stays_silent_is_waited_for_over_many_calls_but_not_for_ever`; and for the slots, `searches_that_wait_for_a_silent_copy_keep_out_none_that_another_region_can_answer` and `costly_searches_that_wait_for_a_silent_copy_take_turns_with_another_tokens_queries`.

## Cost
While a region's own copy is down, a true `too_old` comes up to 30 s late. A copy that is paused for longer than that can still come back with a position that was called gone.
