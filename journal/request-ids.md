# Keeping request ids when memory is short, or a replica was away

A resend must get its first answer for 30 minutes, unless its client has moved far on. We knew of two ways
in which it got `too_old` sooner, and found a third fault while closing them. None of them ran anything twice.
[A racing clock](#a-clock-that-races) did.

## A replica that skipped the shares

A stripe remembers each request by its offset, and learns the position from a share. One that was away for
longer than the log is kept skips shares, and was handed only its region's last 256 runs.

- *Keep every run for 35 minutes.* By arithmetic that is half a million for each region, in every checkpoint.
- *Send the table with every rebase.* The source may be in any region, or have gaps of its own.
- *Chosen: claim it when there is a gap.* The other regions already keep the whole table, as a
  [testament](rebuilding-a-region.md). A replica that finds a gap at a checkpoint claims one from each of the
  other eight in turn, until it has none. Meanwhile the resend waits, and its caller may be told `unknown`.

A checkpoint with gaps also used to be sent abroad, where it replaced the testament that could have filled
them. It now speaks only as far as the last one without. The simulator keeps one run instead of 256, so that
it gets here: 4 of 500 seeds did.

## A table that is full

[Quotas](quotas-of-ids.md) have since replaced these limits.

It refused new clients, but let old ones in by forgetting: a client might be left with eight writes, or with
one verdict. Now an id goes early only when its client has settled it or made 64 later requests, and whatever
does not fit waits. There are three limits, so that careless clients cannot lock out the rest.

| the table's size | who must wait |
|---|---|
| 96 MiB | a client that never says what is settled, if it would add to the table |
| 112 MiB | any request that adds to the table, and all of that client's |
| 128 MiB | everybody |

Every id for 30 minutes is out of reach: the peak makes 450 million. But 39,000 clients that never settle
anything fit with 64 each, since a commit now weighs 24 bytes and not 100. Clients that each come once fill the
first limit at 466,000, which is 220 new names a second for one stripe or for the judges.

One client's waiting used to make its gateway refuse everybody for 100 ms. It now holds up nobody else.

## A table that stayed full

Silent clients were dropped only when a request was remembered. A table full of clients that each came once
refused everything, and so never dropped any. It is now swept at every step of the log, and a stripe whose
table is tight writes an empty batch every five seconds to keep its time moving.

## A clock that races

[The audit](audit.md#a-wrong-answer-from-a-racing-clock) ran one region's clocks at ten times their speed, and after four minutes a resend ran twice.

- *Have followers cap the leader's time.* A stripe's followers are in its own region, and share its fault.
- *Forget by the global log's time.* The merger's leader has only one clock too.
- *Chosen: [witnesses](../crates/log/src/clock_quorum/mod.rs).* A leader asks its peers in other regions what their clocks read, a stripe's every
  second and the merger's every heartbeat. Its time went at the slower of its own clock and the fastest of theirs, and now [of a quorum](#two-clocks-that-race). No record waits for an answer.

Each question carries the log's time, and its answer allows at most ten seconds more. Otherwise the answers that follow a long cut would let
a racing leader make up the whole of it, and forget what it took a minute ago. Eight witnesses can so cost 90 s of the five minutes' margin.
A new leader is allowed nothing until a witness has answered twice, so elections add no time.

**A region that is cut off** cannot tell whether its clocks are good, so its ids do not age. It gives regional acks as before, until its
table is full. Its batches carry a second time, the leaders' own, since its backlog must be metered by one that went on.

The other users of log time risk no answer. The certifier's window, deadlines and the stores' old versions go by the folds' time, which is now
confirmed as well, and late at worst. A racing region's backlog seems longer than it was, and is metered out more slowly.

Simulator seeds from 3000000000 race a region's clocks for 228 s, cut off or not, or one machine's if there is one region. With the leader's clock
believed, six of the first twelve ran a write twice. None caught the merger, since a racing machine finds itself late and hands the lead over.
The story now hands it back, and two of the six with one region ran a transaction twice.
With the witnesses, 24 such seeds passed. So did nine real processes, on a shared machine: after 245 s of the east at ten times its speed,
four writes and a transaction were resent, and each got its first position.

## Two clocks that race

An independent review made the leader's clock fast, and any one of its six witnesses'. Ids aged 2,399 s in four minutes. We had gone by the
fastest witness so that a stopped one could not freeze the time, and a table that never ages fills up.

- *Go by the slowest clock that answers.* One good clock within reach would then be enough. But nine clocks would each be able to slow the folds' time, which
  the certifier's window and the stores' old versions go by, and a slow clock cannot be told from eight fast ones.
- *The median of the nine.* It takes five fast clocks to fool. But promise 19 owes progress to four replicas, and they would never forget anything.
- *Chosen: the merger's own quorum.* The leader asks its neighbours too. Its time goes no faster than its own clock, nor than two clocks in each of two regions.
  Whatever may be all that is left must be able to move the time, so no rule that ignores slow and silent clocks can ask for more.

A test tries all 512 sets of fast clocks. Ids age early only if the set has the leader and two in each of two regions: at least four machines. So any three
are tolerated, and so is a whole region with one more in each of the others, which is what simulator seeds from 3500000000 race. Another test stops or silences everything outside each
quorum, and the time keeps its pace. With three replicas in all, the quorum is two, and one fast clock is tolerated. A leader whose own clock is slow keeps ids for longer, in proportion.

Those seeds use only the demo's layout, because larger ones passed the simulator's limit of 20 million events, which is there to catch a role that spins. None does. With the limit lifted, twelve seeds
on drawn layouts of up to 47 roles all passed, and after the first ten seconds each had a steady rate of events: at most 93,000 a second. The story lasts 228 s, so three of them went over.
