# A gateway tells its clients what to shed

**The problem.** At three times its capacity a cluster served about 70% of it, since refusing the excess took the gateways' cores. Only the Rust client held anything back, and it
[learned from its own refusals](three-times-capacity.md), so 1,560 clients still caused 10,000 refusals a second. A transaction's read was an ordinary get, and most were refused before they were transactions.
A prototype that sent one level to every client served 96%. With clients that ignored the level it served 67%, so the gain is in the listening, and not in a better controller.

## What was built

- **The level is three shares,** for writes, gets and transactions' first calls. One number would have fixed the curve between them in four libraries for good.
- **The client sends its draw.** The prototype drew from a session's tags, which HTTP lacks and a gRPC client may choose freely. Without some shared draw, a call would be thinned twice.
- **It is a field of each answer,** and no frame of its own, so both kinds of session have it and a released client skips it.
- **[The controller](../crates/flow/src/shed/allowance.rs) sets a rate, and the shares follow from that.** A rate can be divided fairly among tokens, and it stops shedding in the round in which a burst ends.
- **The queue** is a usual get's time while the gateway's thread is saturated, and the longest that a connection has waited for its turn. A queue for permits counts too, once it has begun to refuse.

It replaces the Rust client's window, a session's refusal of undecoded requests, the light calls' grants of the cores, `class_by_class` and `renew_near_use`.

## The controller's forms

Simulated, on seed 1: nine nodes on one core, and transactions at three times a capacity of 2,700 a second. Each figure is the share that was served in the worst 3 s.
A *deaf* caller ignores the level, does not mark its reads, and comes back when it is told to. Each row adds to the one above.

| | listening | deaf | listening, 300 ms |
|---|---|---|---|
| before | | 72% | |
| a PI controller on the rate's logarithm, as the prototype had on its shares | 35% | 0% | 32% |
| the rate follows what is served; a deaf caller's wait grows as the cube of what is offered over what is kept | 86% | 53% | 38% |
| a growing queue begins to shed early in a burst; the rate grows by up to 30% a round | 89% | 65% | 7% |
| changes that use up their timeouts count as a queue; the rate returns to the best that was served | 82% | 65% | 16% |
| the rate grows by 8% at most; the wait grows as the sixth power | 84% | 74% | 54% |
| a queue for permits counts only once it refuses | 81% | 74% | |
| the best that was served is judged over a second | 83% | 73% | |
| **as built:** commits may wait 1.6 s for a permit, and not 0.8, while new transactions are shed | **83%** | **79%** | |

With 300 ms the core can commit only about 2,160 a second. That is served from the burst's third second on, and a third and two thirds of it in the first two.
Plain writes with 300 ms reach their capacity, of about 7,000 a second, in the fourth second.

The last row came from a story with slow stores and a flood of writes, which a change of timing elsewhere took from 86% to 69%. Commits whose reads had passed the level were being refused behind the burst's backlog.
It now serves 87%, but still only a quarter of the capacity in the burst's second second, before and just after shedding begins.

**Wrong guesses.**

- *An integrator.* A burst leaves a second or two of work before it is noticed. The integrator wound down to nothing while that drained, and took 4 s to come back.
- *That a gateway's lateness shows a flood of writes.* It stayed under 50 ms while every write timed out. Their queues are in the log.
- *A deaf caller's wait of 250 ms.* Each came back twenty times. With the cube, many came back just before their deadlines, in a wave.
- *Shedding for any wait for a permit.* When transactions began in a flood of writes, their own grant took a moment to grow, and three quarters of them were shed.
- *Judging "shedding does not help" by successes alone.* A collapse of calls with short timeouts looks the same, and shedding was switched off in the middle of it.

## On processes

Nine nodes on two cores were offered the peak's mix, by 1,560 Rust clients with TLS and one token, at three times the capacity that a ramp had just found, for 20 s. No run had a breach.
**The machine's other cores had a load of 70 to 240,** so its speed wandered by a third or more within a run. Each line is one run, and every run is listed. The aims are 90%, and normal waits within 5 s.

| controller | timeouts | served | normal after | `unknown` |
|---|---|---|---|---|
| the sixth row above, nearly | 5 s | 100% | 3 s | 611 |
| | 1 s | 130%; 95% | 2 s; **over 9 s** | 8,639; 33,456 |
| | 300 ms | 159% | **over 9 s** | 60,422 |
| the seventh | 5 s | 96% | **6 s** | 8,628 |
| | 1 s | **82%** | 3 s | 32,708 |
| the eighth | 5 s | 96% | 3 s | 40 |
| | 1 s | **89%** | **8 s** | 3,835 |

The run with 300 ms shows little, since a third of its calls failed before the burst too. A trace of a run with 1 s showed that real answers come in far larger lumps than simulated ones.
One round's peak was taken for the capacity, so the allowance kept returning to twice what could be served. The eighth row's change fixed that, and few calls now end as `unknown`.
In the same trace, west's gateways took half as much as east's, and shed transactions while east still served writes. West's writes use more of their timeouts, and the nodes shared their cores.

On 27 noisy nodes the sixth row's controller acked every update. Callers over HTTP were not measured, since the benchmark has none.

## The start of a burst

On a quiet machine the same trial passed with timeouts of 5 s and 1 s. With 300 ms it lost most of its first three seconds. A trace showed the backlog gone after 0.9 s, and the allowance then taking 2.4 s to climb from what had been served before the burst.
So the first rise is now 30% a round. And a burst is now told from a stall by what arrives, so shedding begins in the second round of a queue, where it began in the third.

| served, % | efe6a0d6 | 20974381, which has other work too |
|---|---|---|
| 5 s | 106; 104; 108 | 102; 114; 115 |
| 1 s | 113; 107; 99; 104; 105; 107 | 105; 97; 103 |
| 300 ms | 94; **77**; 86; **77**; 93; 93 | 98; **72**; 103 |
| its third second | 65; 55; 48; 37; 69; 55 | 109; 83; 120 |
| 5 s, with a quarter of the clients on HTTP | | 105; 77; 86 |

The builds were not run alternately, and up to four trials shared the machine, on separate cores. **The run at 72% was low throughout, and was not traced.** In an earlier trace west's gateways were cut to their floor,
since their writes take three quarters of 300 ms by distance alone. With every client on HTTP, the ramp's run did not end within its 45 s of grace, in four tries of four. That was [the benchmark's fault](rules-against-their-absence.md#the-run-over-http-that-did-not-end).

| simulated: the worst 3 s, by seed | deaf callers | listening |
|---|---|---|
| before | 81; 74 after an unrelated change redrew it | 83; 84 |
| a quick rise from the first round of shedding | 74 | 81 |
| only after the first queue; a burst begins at a quarter of the target | 79, 82, 84 | 91, 91, 93 |
| at a sixth | 84, 85, 84, 84, 86, 82 | 89 |
| **and not from idle, nor while most is served** | 85 | 88 |

The row before the last shed 1.5% of the noisy fleet's writes, as its load began. The thresholds were chosen on these stories. Over a burst of 12 s, deaf callers' worst 3 s are still 79%.

## What could not be deleted

| without | what happened in the simulator |
|---|---|
| the light calls' grants of hubs, stripes and key-value stores, with their queue fed to the level instead | Slow stores served 34% of their capacity in the worst 3 s, and 9% beside a flood of writes. Over half of the transactions gave way to writes. This was tried on the third row's controller only. |
| the limit on writes in flight | A bystander waited 2.4 to 3.0 s on the slow core, where 1 is allowed. |
| that limit, unless the gateway is shedding; unless it is busy | 2.4 s; 1.8 s |

The grants also bound commits, which are never shed, and they share a slow store fairly among regions. The limit in flight acts within one round trip, and no level can.
So both stay, and the limit in flight can still be set off by a neighbour on a noisy machine. The bulk changes' target of 50 ms on a link was not looked at.
**The product's code grew by about 790 lines,** of which 430 are the wire's part. The aim was to make the code for overload a third smaller.

## Limits

- A delay of under the target, which is 300 ms for usual timeouts, sheds nothing. A longer one that does not fall with the load is recognised only once the load has been halved.
  That takes up to eight seconds for a delay of 800 ms, and far longer for one that is just over the target.
- Tokens are compared only within one gateway. If nodes share their cores, a flood at one gateway can shed a heavy caller at another.
- Without tokens, all calls outside sessions have one level, so a flood of them sheds its bystanders among them too.
- Priority comes before fairness. In a flood of transactions, all tokens' writes together keep a tenth of the allowance, or 300 a second at each gateway.
