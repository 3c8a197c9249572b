# One slow copy has a busy gateway refuse gets

## How it showed

An independent review gave a gateway one local copy of a shard, which was current but answered after 300 ms, and idle copies 80 ms away. At 500 gets a second it served all.
At 2,000 it served about 800, and refused the rest for as long as the copy was slow.

## Cause

Each late answer clears the suspicion of its copy, so queries keep going back to it, and use up the shard's 256 slots. The gateway then takes the shard to be overloaded.
It keeps queries with a copy that is answering, and sheds the rest. That rule is part of [the fix for overload](bug-commits-collapse.md), where sending them abroad only spread the load.

## Fix

A copy that is being passed over is still sent a few gets, at the same moment as the remote one. While that is answering promptly, the local copy has its gets back only once it wins such a race.
A copy that was only busy catches up and wins. One that is slow does not. If the remote copy has a queue, any current answer will do, as before, so a flood does not settle there.

A copy that slows down under a flood is never passed over at all. So for 200 ms in each 5 s, late gets move on although the slots are used up.

## Not fixed yet

Searches and histories still stay with a slow copy. Their costs vary too much for a late answer to say anything of the copy, and [a flood of them](bug-search-flood-stops-every-region.md) must not reach other regions.

## Test

In `crates/roles/tests/gateway/overload.rs`: `a_copy_that_answers_late_fails_no_get_that_another_regions_could_serve`, and `so_it_is_if_the_copy_slowed_down_under_a_flood_and_it_has_its_gets_back_once_it_is_quick`.
`a_flood_of_gets_at_a_busy_copy_stays_at_home` bounds the cost. Expected to fail: `an_index_that_answers_late_fails_no_search_that_another_regions_could_serve`.

## Cost

In a flood, a few hundred gets for each gateway and shard go abroad every 5 s. One gateway gets at most 3,200 answers a second from a copy that is 80 ms away.
