# A rejoin might never end under a load that never stops

## How it showed

On 24 machines, a rejoined region's backlog [grew for 100 s](../flow-control.md#on-separate-machines-a-rejoin-is-still-slow), and it opened only
after the load had stopped. In the simulator, a region whose `regional` writes exceed its links stayed closed for as long as they went on.

## Cause

A backlog is sent and folded at least a quarter faster than it was written, but only if the links and disks can do that.
Nothing slowed its writers when they could not.

The growth on those machines may have been no growth at all. A hub counts its backlog from its own certifier's position,
which does not reach the first fold of that backlog until it has copied all that the others did during the cut. That is
from reading the code: the run has not been repeated.

## Fix

That of [regional-writes-close-the-region](regional-writes-close-the-region.md). While a backlog is not gaining, its
region's `regional` writes are paced at half the rate at which they are folded, so it shrinks whatever limits it.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_rejoin_ends_under_regional_writes_that_outrun_the_link`. The stories of
`testing/sim/tests/rejoin.rs` keep their load on throughout as well.

## Cost

Writers that such a merge cannot keep up with are slowed, and some of their writes are refused as overload.
