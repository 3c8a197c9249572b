# Going round a slow machine

**The problem.** On 75 real machines [the tail belonged to the few](where-the-time-goes.md) whose hosts stole most of their cores, and nothing moved their callers.
Clients hedge reads and transactions, but a client that only writes stayed for ever. A slow copy had its gets back at its next answer, and a stripe replica kept following a slow hub.
Each of those mechanisms judges one peer alone, so none can tell a slow machine from a busy or a noisy region.

## The design

Each hub [compares its region's machines](../crates/roles/src/slow_machines/detector.rs) by the mean round trip of its pings, and tells gateways and stripe replicas. They believe what most hubs say.
Hubs and stripe replicas already exchanged pings. A gateway's ping shares a frame with its subscription, so a healthy region pays only 30 more frames a second for each gateway.

| question | chosen | the alternative, and why it lost |
|---|---|---|
| What is measured? | A ping's round trip. | A prototype used the gateway's queue for gets. That misses hubs and late links, and blames a gateway for a slow store. |
| Who decides? | Every hub, and a majority counts. | The sequencer's leader alone cannot see that it is slow itself, and its successor forgets what it knew. |
| Which role speaks for a machine? | Its quickest. | A flooded gateway or a stripe that is catching up would have its whole machine named. |
| How do clients leave? | Each connection is refused once, after two seconds and ten calls. | The prototype refused every call. A caller with one address then gets nothing, where it had been getting slow answers. |
| How does a balancer learn? | `/servingz` fails. | `/readyz` tells an orchestrator that it may stop another machine, so failing it would halt a rollout, and balancers do not read it. |
| Have the others room? | Their threads' busy time, plus the time for which the slow one really ran, must stay under 90%. | Its own busy time includes the waits that made it slow. A count of calls misses heavy ones. |

These alternatives were settled by argument, and only the prototype was run.

## What it gains

[The simulator's story](../testing/sim/src/progress/slow_machines.rs) has three hubs and three workers in a region. Half of the clients only write, and none hedges. The figures are p99s in ms, from 8 s after the machine slowed.
"Without" is the same build at edition 2, which sends none of the new messages.

| the slow machine | writes: usual; without; with | transactions: usual; without; with |
|---|---|---|
| a worker that runs for 2 ms in every 25 | 120; 151; **119** | 55; 109; **56** |
| a worker that is stopped for 80 ms in every 120 | 120; 203; **119** | 55; 202; **55** |
| a hub that runs for 2 ms in every 25 | 120; 122; **120** | 55; 69; **57** |

Each of the slow gateway's eight clients was refused once. With real processes, on a crowded machine, the same three faults made no p99 more than 1.13 times the usual, and no call failed. That was one run.
On [the noisy fleet](noisy-fleet.md), where every machine loses 30 to 70% of its time, nobody is named. That includes its workers whose links are 70 ms late, since the median round trip there is about as long.

## Handovers for stalls stay

On the real machines, 20 of 24 changes of leader in 90 s were handovers for stalls, and the guess was that they cost more than they saved. **That guess was wrong.**
The simulator gave eleven machines in each region the real fleet's spread of stolen time, for 30 s. A leader on a named machine hands over in every row.
The experiment is [stall-handovers.patch](stall-handovers.patch), which applies to d96df308.

| who also hands over for its own stalls | handovers for stalls, by seed | east's writes: p50; p99 | its transactions' p99 |
|---|---|---|---|
| **every leader, as before** | 5, 7, 8, 9 | 159, 130, 139, 154; 291, 243, 267, 303 | 204, 146, 151, 233 |
| only hubs | 0, 1, 0, 1 | 159, 136, 140, 193; 293, 260, 256, 424 | 209, 152, 151, 231 |
| nobody | 0, 1, 0, 0 | 159, 136, 140, 197; 293, 260, 256, 389 | 209, 152, 151, 232 |

The simulator has about as many handovers for each group as the real fleet had. They cost 11 ms on one seed, and saved 86 on another. When all machines were equally noisy there were none, on two seeds.
A leader compares itself with only two replicas, so it moves for a difference that is too small to name a machine. It also sees its disk, which no ping does. The simulator does not charge a new leader for opening connections.

## What else was not deleted

- **The pings of indexes and archives** ([`pings.rs`](../crates/roles/src/gateway/stores/pings.rs)). They find a store that is slow on a healthy machine, or on one that hubs never talk to, and send its queries to another region. Naming a machine does neither.
- **Hedges, and forgiving a copy at its next answer.** They act within milliseconds on stalls that are too brief to name anybody. A copy on a named machine is no longer forgiven that way.

## Found on the way

- A role answers only the latest ping when it wakes, so no round trip is longer than a heartbeat, however long the stall. A machine that stopped for half of every second would not have been named. A silence now counts as three long round trips.
- A call of many writes reaches the gateway in parts, and the libraries move only if all of it is refused. So a connection's calls that arrive together fare alike.

## Limits

A machine with only stores on it is not timed. A region of two machines names nobody. A connection that makes fewer than ten calls never leaves, unless a balancer moves it.
