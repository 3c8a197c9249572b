# Under overload, some calls fail in a worse way than they need

## Who found it
[The check of the promises](../check-of-the-promises-in-edition-3.md), and the measurements of [rehearsals](../rehearsals.md).

## How it showed
- A link of a chain whose time runs out while it is held ends as `unknown`, where a waiting reader was `refused`. Its caller must settle it.
- Go's calls with short timeouts ran out while they fetched a stamp, 23,661 times in one run.
- Refusals have [taken 2 s](refusals-come-late.md) at the client, where 1.6 are documented.

## Cause
The sequencer's leader holds a rehearsed link until a quarter of its time is left, and then lets it go into the log, which is too late on a slow cluster. A timeout moves a Go client to another gateway, whose stamp it lacks. A refusal's time in sockets is not counted.

## Not fixed
The leader could refuse a link that it has never queued, if the time that is left is less than a verdict has lately taken.

## Test
Expected to fail: [`rehearsing_leaves_few_more_outcomes_unknown_on_a_slow_cluster`](../../testing/sim/src/progress/noisy_chains.rs). There were 203 unknown answers with rehearsals, and 10 without, though rehearsals committed a fifth more.
The other two cases have no test. They were seen only by the clock, on overloaded processes, and were not tried again.
