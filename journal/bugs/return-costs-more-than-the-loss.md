# A hub's return can cost more than its loss

## Who found it
A review of the documents. The clause had been dropped from promise 19.

## How it shows
In [one run on 108 machines](../many-machines-again.md#returns-and-a-repair), three returns of four cost more than the faults before them.

## Cause
Not traced. One worker was starved, and had such waits with no fault.

## Not fixed
It has no test. The run needs that many machines, and [the storm that returns used to cause](../a-return-under-load.md) is gone.
