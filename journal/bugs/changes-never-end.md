# After faults among moves and reshards, no region opens again

## How it showed

A sweep of 480000000..480000300, ten times CI's range, failed at 480000111 and 480000231. After 135 s, each was still waiting for its moves and repairs, and no gateway was open. No other check had failed by then.

Each has a blackout, with a bad disk shortly before it and another just after. In both, only the first region's sequencer has registered replicas at the end. In 480000111 the merger keeps electing leaders and losing them, and has reached term 397.

## Not fixed yet

The cause has not been traced. It may be [a restart as a successor registers](restart-as-a-successor-registers.md), or a case in which the simulated operator should have vouched.

## Test

Both seeds are expected to fail, in `testing/sim/tests/seeds.rs`. No story forces the case, so a change to a role may redraw them.
