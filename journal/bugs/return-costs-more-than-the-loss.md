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

We then had each hub share one core with a stripe replica and stores, a quarter busy, and killed or paused each of central's machines for 5 s. In those six cases the longest wait was 57 to 174 ms after the return, and 60 to 210 in the loss.
Only a gateway on that same core made the return worse, by seconds. That story is not this bug: its gateway never left, and a simulated core finishes each turn of catching up, where a real gateway has a thread of its own.
A starved worker is still the likeliest cause.
