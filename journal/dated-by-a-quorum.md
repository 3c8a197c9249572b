# A time is what a quorum of hubs agrees on

## The problem
Release 0.3.0 gave every fold the latest date that a quorum had reached. It then guessed, from leaps and steps back, which past times had been wrong ([times](times.md#wrong-dates)).
An independent check of the promises found that the guess refuses right times and answers wrong ones:

| fault | what 0.3.0 did | why |
|---|---|---|
| Every clock is right, and a round trip takes 1.9 s. | It dated entries 0.93 s before they were sent. | A heartbeat's date was taken for fresh, and overruled the leader's right one. |
| Every clock is right, and the cluster is paused for 8 s. | It dated some entries 7.9 s before they were sent. | The same, with heartbeats that had waited out the pause. |
| One hub of three is 30 s slow, and another is stopped. | It dated entries 30 s early, and answered `at_time` by them. | It took the slower of two dates that disagreed. |
| The same, for 40 s. | It refused every earlier time, for good. | The date seemed to step back, so the guess was that it had always been ahead. |

Five known issues had the same root, and each earlier fix had added a case to the guess, which had grown to 411 lines with its tests.

## The rule
1. A fold is **dated** if a quorum of hubs agrees with its date, and that date is not before the last fold's time. A hub agrees with any date from the one in its last heartbeat to that plus the heartbeat's age, give or take 250 ms.
   The age runs from the leader's ping that the heartbeat echoes, and may be 2.5 s at most.
2. Any other fold is **undated**, and repeats the last time with a mark.
3. `at_time` is refused from an undated entry's time until the next dated fold, and the refusal names the positions on either side. While times stand still, it is refused from when they began to.
4. A date on which a quorum agrees **is** the time.

Three things had to be added to that definition. Each has a test that fails without it.

| addition | why |
|---|---|
| A leader whose own date has no quorum tries the date that its peers have reached, from heartbeats no older than 500 ms. | Otherwise one wrong clock would leave every entry undated for as long as it led, though no quorum needed it. Moving the lead instead would have tied the clocks to the rule that places leaders. |
| A leader that has no quorum of young dates waits for them, for 2.5 s at most. | Otherwise the first folds after a pause would be undated, with every clock right. Such a fold could not have committed before a quorum answered, so the wait is about one round trip. Carrying the last agreement across the pause was turned down: one machine whose two clocks leapt together would then date a fold a year ahead. |
| The archive marks the first dated fold even if it took no position. | Otherwise an idle cluster would refuse the present until its next write. |

## Two limits that no rule can lift
**A date on which a quorum is wrong.** Take a run in which every clock is right, and shift the clocks of one quorum by the same amount, while the other hubs are out of reach.
Every message and every reading of a clock in the shifted run is also that of a run with right clocks, which began that much earlier or later. No hub can tell the two apart, so any rule gives both the same times.
It must date the right run, so it dates the shifted one, wrongly. A later step of those clocks shows that one of two dates was wrong, but not which, nor since when:
a quorum that was ahead from the start and is put right sends the same messages as one that was right and falls behind. So refusing the past would refuse right times, and answering it gives wrong ones. We answer, and an alert compares each node with Prometheus's clock.

**The tolerance.** The leader learns only that a peer's date was read between its own ping and the answer. A leader that is ahead by *d*, with a delay of *a* towards the peer and *b* back,
sees the same readings as a right leader with delays of *a* − *d* and *b* + *d*, whenever those are not negative. It must be believed in the second run, so it is believed in the first. So some error, up to the one-way delay, cannot be seen.
The 250 ms on top of that is a choice. Clocks that a time service keeps still differ, and with no allowance they would leave folds undated. A wrong leader is therefore believed up to 250 ms plus the age of the heartbeats, which is a round trip and at most 100 ms on a working link.
With right clocks none of this is spent: the fold has the leader's own date.

## How the mark is kept
The mark must reach the archive, every backup and every restored cluster, and a reader must know which marks count.

| option | why, or why not |
|---|---|
| The lowest bit of the time | Half of all older times have it set. So a boundary must travel through checkpoints, gateways, backups and restores, and it cannot be drawn while a leader of 0.3.0 may still be elected. A cluster would give wrong answers until `upgrade finish`, as one of edition 1 did. |
| A flag in the fold, the batches and the archive | It changes three formats, so it has the same gap until `upgrade finish`. |
| Exact spans, kept as the guessed ones were | It needs no new format. But the list must be bounded, so old spans would have to merge and swallow right times, and a backup learns them only by asking a gateway. |
| **A time that ends in 99999 microseconds** | No format changes, and there is no boundary. An archive or a backup of 0.3.0 carries the mark without knowing it, and a client can see it in a history. |

An undated time is the last time, rounded up to the end of its tenth of a second. So the reader also refuses the rest of that tenth, and a dated fold that would have such a time is given the next microsecond.

The price is that one in 100,000 folds of earlier releases has such a time by chance. The times from the start of its tenth of a second until the next entry are refused, with the positions on either side; none is answered wrongly.
A longer period would make that rarer, and would refuse more right times before each real undated span.

## What 0.3.0 had found doubtful
Those entries have no mark, so dropping the spans would turn a refusal into a wrong answer. They are still read from its checkpoints, backups and restores, and are still refused.
A span that no checkpoint had yet is [found again in its folds](check-of-the-third-edition.md#a-quick-upgrade-lost-doubtful-times), as far as times stood still. Nothing else adds to them.
That keeps about 60 lines, and the message that carries them, which a hub of 0.3.0 sends in any case. Keeping only the end of the last span was turned down: it needs the same path, and would refuse all the right times before it.

## What it gives up
*[A later rule](dates-that-are-put-right.md) refuses these times again.*

0.3.0 refused some times after most clocks had been ahead. Now only the entries that were merged while times stood still are refused. The times during the error are answered by the dates that the quorum agreed on.

An archive's marks are copied by position. A backup or a seeding that stopped between an undated entry and the next dated fold never gets the mark of that fold, if it took no position. That copy refused times until the next entry, which [was fixed later](bugs/copy-misses-a-date-mark.md).

## Retention
History must be old both by its time and by log time. An undated entry may be much younger than its time, so it counts as merged at the next dated fold. While times stand still, nothing more expires.

## Checks
The simulator's oracle knows the true time. In every run whose dates are right, it holds each dated fold between the sealing of its blocks and its commit, with no tolerance, and holds each read at a time to the same moments.
`wrong_dates.rs` has a story for each fault above. With the old calendar, the oracle found entries dated 1.0 s early at a round trip of 2 s, and 19.8 s early beside one slow clock.
