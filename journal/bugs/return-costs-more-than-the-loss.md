# A hub's return can cost more than its loss

## Who found it
A review of the documents. The clause had been dropped from promise 19.

## How it shows
In [one run on 108 machines](../many-machines-again.md#returns-and-a-repair), three returns of four cost more than the faults before them.

## Cause
Not traced. One worker was starved, and had such waits with no fault.

## Not fixed
It has no test. The run needs that many machines, and [the storm that returns used to cause](../a-return-under-load.md) is gone.

We tried to show it in [the simulator's returns](../../testing/sim/src/progress/returns.rs), and could not. Each of one region's three hubs was paused or killed for 15 s, with verdicts at their measured price and at 1.6 times that.
In those twelve runs the longest wait after the return was 54 to 57 ms, and no call failed. The loss had cost 215 to 225 ms where the hub led a group, and 58 or 59 where it did not.
The simulator gives no hub's core to a worker or a load generator, so a starved one of those is still the likeliest cause.
