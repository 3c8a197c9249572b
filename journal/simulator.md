# The simulator, and what it found

**The problem.** Meridian's worst bugs need three or four things to go wrong in the right order. A
cluster of real processes meets such an order rarely, and never twice. So the real hubs, stripes,
stores and gateways also run in a fake world, where one seed decides everything.

```text
cargo run --release -p meridian-sim -- 0..2000            # a sweep, on every core
cargo run --release -p meridian-sim -- 17 --trace story   # one seed; also `calls` and `wire`
```

A seed names a run only for one version of the code. To keep a bug found, make the fault behind it
common (as `Estrange` and `Amnesia` are), and do not pin its seed.

## The design

- **Each run has its own shape** ([`plan.rs`](../testing/sim/src/plan.rs)): regions, stripes, shards,
  copies, layout, latencies, budgets, and a few of the kinds of fault and of call.
- **Three scenarios.** In a *storm* (12 runs in 16) faults overlap, and only safety is promised until
  they end. With a *single* fault of five seconds (3 in 16), every region that it spares must answer
  within promise 19's bound, and a cut-off region must take regional writes, serve reads and refuse the rest. In a
  *calm* run nothing may stall or expire, and a read that is a minute old must commit.
- **Every run must converge** once it is mended: each unknown outcome settled, each ack in the log,
  each role at the log's end, and `verify` agreeing from every region.
- **Links may have a bandwidth,** in the seeds from 600000000. From 650000000 a steady load also goes on until every role has
  recovered from a storm or a rebuild, since a transfer that the log outruns would finish once the clients had stopped.
  Its stores keep their tiny tuning, but for the real size of a chunk: 16 chunks of 512 bytes in a round trip are less than the load writes.
- **Clients and faults are `async` stories** on a one-thread executor, so that "read, think, commit,
  resend elsewhere" reads in that order. The roles stay plain state machines.
- **The oracle watches disks as well as clients.** It keeps every record from the moment that some
  replica calls it committed, and at that moment checks that a majority has synced it, and that all
  that a fold names is synced in two regions. So an early ack fails at once; it need not be followed
  by a crash that happens to lose it. The oracle lays out the global log itself, runs the clients'
  own requests through a serial model, and compares every verdict, delivered or not, and every answer.
- **The serial model is built unlike the judge.** Its first evaluator was nearly a copy, and would have
  shared any mistake. The present one follows `docs/guide/api.md`, and is given numbers at which integers and
  floats part ways. It found one difference: adding -0.0 to an absent attribute gave -0.0, and not 0.
- **It takes two things on trust, within bounds.** A judge may say `expired`, but only for a deadline
  that has passed or a read from before a horizon that is a full window old. It may say `too_old`,
  but only for an id that its client has declared settled.

What I guessed wrong: I first scanned a fold when its ruling reached a disk, and expected that to
come before any ack. A judge speaks first and writes later, so answers now wait in a queue for the
scan, and only their durability is checked on the spot.

One check was wrong, and was changed: it took `too_old` to mean that the call had no effect. A gateway
resends inside one call, so its second copy can meet a forgotten id after its first was logged.
Promise 8 allows that. "Say what too_old means for a request id" (ead53a8) corrects the API's comment
and the check. An id must still be settled before it is forgotten, and may still run only once.

## What a sweep costs, and reaches

Seeds 0 to 2,000 are 5.6 simulated hours and 325 million events. They took 11 minutes of CPU: 49 s
on 14 threads of a shared machine. They reached 10,800 elections, 1,280 Raft snapshots, 2,280
rebases, 560 re-seeded stores, 2,450 recoveries from an old or empty disk, 780 stores dying while
they saved, 31,900 rejections, 24,000 repeated verdicts and 720 expiries.

The longest runs are those whose clocks race, and no role spins in them. A replica whose clock runs ten times as fast sends ten times
the heartbeats, for over three minutes, and to more peers in a larger layout. Sending each peer one heartbeat in place of two or three
messages took the longest from 19.95 million events to 15.3, of the 20 allowed.

## Planted bugs

They are in the real code, behind a feature that only the simulator's tests turn on
([`planted.rs`](../crates/protocol/src/planted.rs)). Each must be caught by the check that is meant
for it, on a seed that passes without it. When they were planted, none took more than seven seeds.

That does not last. Every change to a role deals the seeds anew, and a new defence can hide an old bug: one
day none of 200 seeds caught a rebuild that closes what another has founded. So we counted the catches of all
sixteen, and forced the two rarest races instead of looking for luckier seeds.

| bug | before | what now forces it | after |
|---|---|---|---|
| a rebuild closes a founded epoch | none in 200 | a second command's orders wait for the new region's first ack | 8 in the first 53 |
| a restarted replica is trusted at once | first at seed 111 | its region is cut off, so no copy abroad stops the fork | 6 in 200 |

The next rarest are a kept tail (5 in about 120) and a kept guess (3 in about 60).

**One bug was found by reading, and the simulator could not find it.** A screen answered for one fold from what it had guessed
about a rival's successor (e882a9c). Cutting leaders off was not enough. The rival folds must have the same runs, which brisk writers
never leave, and the cut must end before the region starts copying rulings. A [coup](../testing/sim/src/deposed_leader.rs) sends plain writes
only to the losing side, and ends as the successor is elected. With the fix planted out, 32 of the first 60 seeds from 250000000 fail.
Reading for its siblings found one: a late question from before a closing could make a replica panic. A unit test holds that.

Its test then looked marginal: about 1 seed in 100 gave the complaint that it asked for, of a wrong verdict. But the serial scan sees only the first ruling of each fold,
and the wrong judges are the late ones. About 4 seeds in 10 catch two judges ruling differently, and the test now asks for that.

**In a quarter of the runs, clients hold tokens** ([`token.rs`](../testing/sim/src/clients/token.rs)). Their calls go through the real
door, and they all use one name, so only their holders keep their ids apart. The oracle takes each fence from the token and not
from the call. A judge that ignores a fence is caught by 10 of 200 seeds, and an index by 23.

## Bugs in the system

| what went wrong | fixed in |
|---|---|
| **A lost ack.** A deposed stripe leader was told that its successor's offsets were sealed, and acked its own writes at them. One seed in 9,000. | 932179f |
| **A refusal had an effect.** A denial that the network repeated was counted twice. Now only what was never sent is refused. | 7b9bec0 |
| **A resend got `too_old`** from a region that had been away for longer than the log is kept, and so never saw where its last writes went. | cce6d45 |
| A replica panicked on installing a Raft snapshot. | b4273c9 |
| A leader with one blank and one unvouched follower never committed again, and never resigned. | 68feff8 |
| After a reordered rejection, a follower was sent records that it already had, for ever. | 9e70ff7 |
| One broken link between two leaders of a region stalled it, in three separate ways. | 0acd3f6 |
| A hub cut off from both its neighbours kept the merger's lead, and never folded its own region. | e1c7015 |
| A region that was heard but could not hear stayed everybody's best source, and the merger stalled. | 67fd3b9 |
| Over a far link that reorders, a judge copied rulings more slowly than they were made, and its region got no verdicts. | "Keep records that overtake others" |
| With clocks that differ, two regions passed the merger's lead back and forth, and nothing committed. | f889ea4 |
| Two far regions split the vote five times running. | 020a35a |
| Transactions expired needlessly just after an election, because a new leader's first fold repeats the old time. | c8ccc63 |
| A late echo, and a late bulletin, each made a cut-off region take transactions again. | e26ecce, 0e33d38 |

The third was at first only narrowed; [request-ids.md](request-ids.md) says how it was closed.

## Random stalls

[One scenario](../testing/sim/src/stalls.rs) lays out eleven machines a region as the benchmark does, and freezes each for 10 to 50 ms, 2% of the time. Gateways are spared,
since it is clients that go round them. [Its test](../testing/sim/tests/stalls.rs) pools four runs of 10 s, and plants out each remedy to show that it would be missed.

| p99 | a transaction's read | from the read to the verdict, beyond the floor |
|---|---|---|
| as it is | 10 ms | 37 ms |
| no hedged gets | **24 ms** | 42 ms |
| no holding back | 10 ms | **56 ms** |
| the test's limit | 15 ms | 45 ms |

## What it does not cover

- Sockets, TLS, the real disk engines and the node's own loop. Stores run on their memory engines.
- What a token's holder is shown of a resend's outcome, or of others' ids.
- A flipped bit, faults during founding, and an operator's `Vouch`.
- Load. A run logs a few hundred entries, so limits counted in megabytes, the metering of a large
  backlog, and promise 21 are left to the benchmark.
- Anything that takes more than a minute, such as forgetting a silent client after 35.

## Rules that it could not see

An independent review broke ten rules of the roles, one at a time, and four of those mutants survived. None is harmless. Three keep a *spare*, and do no harm until
just the wrong machines fail as well. So the oracle now checks [each spare](../testing/sim/src/oracle/redundancy.rs) at the moment when it is relied on, and a
[new fault](../testing/sim/src/lagging_copies.rs) makes most copies of one thing lag together, which faults that strike machines seldom do.

| the rule | without it | now caught by |
|---|---|---|
| Two voters stand for two disks of a stripe. | A fold rests on one disk abroad. | A final fold's data must be on most disks of two regions: `ShareOneDisk`. |
| A judge keeps within a window of its own disk. | After a power loss, no screen could answer any judge again. | Some judge must have synced each ruling's horizon: `OutrunOwnDisk`. |
| The log is kept until two regions' stores have it. | The loss of a region takes a store's only copy. | Every trim of shares is held against what the stores have saved: `TrimStoredOnce`. |
| An unvouched replica does not count its own disk. | An old disk commits a deposed leader's record. | A leader that sleeps through its deposal, and wakes beside such a disk: `HoldUnvouched`. |

We tried the other six as well. The simulator caught the two that count unsynced records, and a test of the stripe's caught the ack by a deposed leader. The three
that are left passed the crates' tests, and two of them were also tried on 120 seeds, which they passed. Rulings that are trimmed too soon are now `TrimUnshared`. Readiness that outlives a wiped disk, and a
re-check that ignores forgotten removals, each have a test of their own.

At first the rule for trims failed on good code. A replica that is catching up, or is in a rebuilt region, drops the shares whose batches it has had to skip. It was never a whole copy of those.
