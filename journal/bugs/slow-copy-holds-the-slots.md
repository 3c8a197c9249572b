# One slow copy has a busy gateway refuse gets

## How it showed

An independent review gave a gateway one local copy of a shard, which was current but answered after 300 ms, and idle copies 80 ms away. At 500 gets a second it served all.
At 2,000 it served about 800, and refused the rest for as long as the copy was slow.

## Cause

Each late answer clears the suspicion of its copy, so queries keep going back to it, and use up the shard's 256 slots. The gateway then takes the shard to be overloaded.
It keeps queries with a copy that is answering, and sheds the rest. That rule is part of [the fix for overload](commits-collapse.md), where sending them abroad only spread the load.

## Fix

A copy that is being passed over is still sent a few gets, at the same moment as the remote one. While that is answering promptly, the local copy has its gets back only once it wins such a race.
A copy that was only busy catches up and wins. One that is slow does not. If the remote copy has a queue, any current answer will do, as before, so a flood does not settle there.

A copy that slows down under a flood is never passed over at all. So for 200 ms in each 5 s, late gets move on although the slots are used up.

Searches and histories at first stayed with a slow copy. Their costs vary too much for a late answer to say anything of the copy, and [a flood of them](search-flood-stops-every-region.md) must not reach other regions.
So while such a shard's slots run out, a gateway [pings its copies](../../crates/roles/src/gateway/stores/pings.rs) twice a second with an empty get, which does not queue behind searches. A local copy that twice in a row answers 150 ms after
a current one is passed over, until it is prompt again. No search is sent twice for that, and the slots still bound how many are abroad.

An answer to a ping clears no other suspicion. In a first version it did, and an index whose searches hung was given them back at each ping.

An index that answers pings promptly, but has more searches than it can do, is taken to be flooded, even if the cause is its own disk. The excess is refused, and not sent abroad.

## Test

In `crates/roles/tests/gateway/overload.rs`: `a_copy_that_answers_late_fails_no_get_that_another_regions_could_serve`, and `so_it_is_if_the_copy_slowed_down_under_a_flood_and_it_has_its_gets_back_once_it_is_quick`.
`a_flood_of_gets_at_a_busy_copy_stays_at_home` bounds the cost. For searches: `an_index_that_answers_late_fails_no_search_that_another_regions_could_serve` and the next three.

## Cost

In a flood, a few hundred gets for each gateway and shard go abroad every 5 s. One gateway gets at most 3,200 answers a second from a copy that is 80 ms away, or 800 searches.
Searches move after a second or so, and while they use up a shard's slots each of its copies is sent two pings a second.
