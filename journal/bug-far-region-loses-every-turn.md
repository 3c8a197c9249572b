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

A rejection is still held for 4 s at most. At round trips of a second or more, a round of turns can take longer, and callers lose their places. Over
a minute every region committed in each of eight seeds, but within 17 s one had as few as 2 commits of 43.

## Test

`testing/sim/tests/rivals.rs`, `a_distant_region_has_time_for_its_turns` and `the_most_distant_region_has_time_for_its_turns`.

## Cost

Each of a distant region's turns keeps the attribute for a round trip. At 2 s, the near regions together fell from 220 commits in 17 s to about 53.
With such a region, a turn that is abandoned lapses later. At the demo's distances these limits are unchanged. There is one new signal in the `peer`
format.
