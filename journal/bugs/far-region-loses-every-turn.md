# A distant region lost every turn

## How it showed

With west 600 ms from both others, it never committed on a hot attribute: 0 of 49 attempts, in an independent review.

## Cause

A turn timed out after at most a second, and usually after a quarter, however far away its caller was. Once that was mended, the simulator showed
more. A newcomer was held back for only 300 ms, and then spoiled a longer turn. And one that was let in just behind a turn's attempt could overtake
it every time, so that a single distant caller starved everybody else.

## Fix

A turn lasts at least two round trips to the furthest region that can be reached. Where that is over 150 ms away, a newcomer that could commit waits
until the turn has a verdict or times out, and its gateway is told so. A region that has nobody in the queue is not held to the short wait that
follows an overflow.

That left the distant region only 5 or 6 commits of about 58 at 2 s, short of the tenth that the test asks. Its newcomers waited out its own turns, and
so came to the log together, a round trip after its last place had lapsed. Until then the near regions had every turn. Now, once a region's own attempt has a head
start of 300 ms, its newcomers follow it, and are in the queue when that turn ends. And one long turn raises the estimate of a turn's length only
a little, since near callers were being refused by it.

In each of 8 seeds the distant region then had 7 commits of 43 to 46 at 2 s, of a possible 8; and 16 of 43 at 1 s. Keeping a lapsed place for its region, and ordering the queue
round robin by region, were tried too. The first made it worse, and the second cost the near regions most of their commits.

## Test

`testing/sim/tests/rivals.rs`: `a_distant_region_has_time_for_its_turns`, `the_most_distant_region_has_time_for_its_turns` and
`the_most_distant_region_has_a_twentieth_of_the_commits_in_the_long_run`.

## Cost

Each of a distant region's turns keeps the attribute for a round trip. At 2 s, the near regions together fell from 220 commits in 17 s to about 38, and at 1 s to 27.
With such a region, a turn that is abandoned lapses later. At the demo's distances these limits are unchanged. There is one new signal in the `peer`
format.
