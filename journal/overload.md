# Under overload, refuse bulk updates first

**The problem.** At first a gateway refused only past 100,000 calls in progress. We ran
`testing/workloads/overload.toml` on an 8-core VM that the base load (scale 0.08) already filled. Commits fell
from 2,900 a second to **none** even before the burst, and never came back. Updates kept being acked,
because they need one trip through the queues. A transaction needs two, and had always passed its
deadline by the second.

**Options.**

- *Limit each queue.* They were all limited already. The bottleneck moves between CPU, disk, a stripe and
  a store, and a queue that is long enough for an election is far too long to wait in.
- *A fixed limit on calls in progress.* The right number is the rate times the round trip, and we know
  neither in advance.
- *Compare each wait with the least seen lately.* When the nearest region is cut off the least possible
  wait triples, and that would pass for overload until the old figure aged out.
- *Chosen: compare with the longest round trip,* which the hubs measure anyway. A call is late 100 ms after
  that. If most calls of any kind are late for two heartbeats running, the gateway lets a quarter fewer
  updates run at once. Reads and transactions are cut only when they take twice as long still. Limits grow
  back by a sixteenth each heartbeat. Only calls that finish are counted, so a dead leader or a held store
  is not mistaken for overload.

Two things fed the collapse and were changed with it. A read that was slow was repeated to another region,
which doubled the load when all were slow; now it is not repeated for 500 ms to a copy that is itself
slow. And a client that is refused for overload now doubles its wait each time.

**Result.** On the same kind of VM at scale 0.04, commits were 1,500 a second before the burst, 2,200 to
3,100 during it, and waits were back to normal 5 s after it. Acked updates fell from 60,000 attributes a
second to 7,000, which is the price. The two runs are at different scales, so they show the change in kind
and not its size. Later runs are in [fault-runs.md](fault-runs.md).

**Weak.** A refusal costs the gateway nearly as much as a small write, so callers that ignore the hint can
still fill its thread. One slow stripe among many is not noticed until its own queue is full.
