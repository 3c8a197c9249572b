# Writes in flight are bounded by time

**The problem.** [The new pacing of backlogs](a-backlog-by-capacity.md#why-it-still-ran-at-its-floor) changed the lengths of some messages, and so redrew `a_flood_of_writes_keeps_no_bystander_waiting_on_a_fast_core`.
Its bystander waited 1.017 s, where 1 is allowed, and six seeds of twelve failed. The pacing was taken back until the cause was fixed.

## What a trace showed

Eight gateways are flooded with regional writes of 2 KB, and all nodes share one simulated core.

| seconds into the flood | |
|---|---|
| 0 to 0.8 | Only the link's grant limits it, and that grows by 30% a round. |
| 0.8 | The core is 99% busy. No queue has been reported, so the cores' grant is still about 200 times what they do. |
| 1.1 | The cores' queue first passes the writes' target of 50 ms. |
| 1.3 | It has stood for three rounds, and the grant is cut. The queue is 200 ms. |
| 2.5 | The grant has stayed above what is served, and the queue peaks at 540 ms. |

The bystander's writes took 120, 188, 474 and 1,118 ms. What ended the overshoot was each gateway's megabyte in flight, which is longer work the slower the core is. Reports and grants wait in the queue that they should cut.

## The options

Each is by itself, on seeds 1 to 6, and gives the bystander's longest wait in ms. The flood lasts 3 s on the fast core (5 ns a byte), and 1.5 s on the slow one (50).
[A patch](flight-time-switches.patch) against 69dee07c has a switch for each, and the trace.

| | fast core | slow core |
|---|---|---|
| before | 971 to 1,289 | 1,376 to 1,823 |
| estimates grow slowly once one report passes half the target | no change | |
| one report of a queue is believed, not three | 864 to 1,185 | |
| the link grows by 10% a round, in a flood of 4.5 s | 874 to 1,038 | |
| writes stay near their use of the cores, as reads do | 799 to 988 | |
| the same, by the last round alone and whatever the demand | 871 to 1,086 | 1,142 to 1,533 |
| in flight: 32 KB and what has ended in 100 ms, always | 313 to 357 | 586 to 740 |
| the same, only while the thread is half busy | 318 to 375 | 643 to 705 |

Our first guess was that the allocator should be quicker. No such change gained more than a quarter. A bound on what is in flight needs no report, since each answer lets the next call in.

## What was built

While a gateway's thread runs or waits for a core for 90% of the time, its plain writes may have 16 KiB in flight, and as much as has lately ended in a round trip and 100 ms.
This is the resource `in_flight`, with its queue and its refusals. The first 256 bytes of a call do not count, as before.

- **It applies only at saturation.** Otherwise a slow disk or a stalled stripe would hold writes back on idle cores, and a burst from idle would take several round trips.
- **Writes with global acks have twice the time.** The first form lacked that. West's take 185 ms at best and had 180, so its bound would have shrunk in every round.

| the two tests' floods, on seeds 1 to 12 | before | after |
|---|---|---|
| fast core: the longest wait, ms | 600 to 1,114 | 410 to 551 |
| slow core | 1,376 to 2,220 | 593 to 811 |
| fast core: the flood's acks in its 1.5 s | 11,205 | 9,024 |
| slow core | 1,622 | 1,029 |

So `nor_on_a_slow_one` now passes. `crates/flow/tests/in_flight.rs` tests the bound by itself.

`one_shared_core_keeps_up_with_its_capacity` and the test after it send no plain writes, so their thin margins have another cause. On a draft they had 94% where 90 is needed, and 72% where 70 is.

## On processes

**No gain has been shown there.** Seed 101 of the extremes ran twice on each build, on twelve crowded cores, before global acks had twice the time. The longest waits, in ms:

| | 40aabf2c | with the bound |
|---|---|---|
| `light-writes` | 263, 269 | 305, 319 |
| `many-writes` | 1,070, 875 | 1,080, 799 |

The simulated story was modelled on `many-writes`. But each of that flood's calls has 800 writes, so they are bulk, and this bound does not cover them. We left bulk out since an import on busy nodes would send one call at a time.

## Cost

**Starved nodes may take up to a third fewer such writes.** `peak.toml` ran for 10 s with `writes_per_call = 4`, so that its calls count. Both builds ran at once, on cores that other work crowded, with their folders in memory.
Gateways' threads ran or waited for 99% of the time. No run had a breach. The later build has the new pacing too.

| scale | attributes acked a second: 40aabf2c | with the bound | the nodes' cores |
|---|---|---|---|
| 0.015, before global acks had twice the time | all; p99 0.6 to 0.7 s | all; p99 0.7 to 0.9 s | 1.76, 1.68 |
| 0.03, which offers 45,400; likewise | 4,100 | 4,400 | 0.81, 0.83 |
| 0.03, as built | 43,000 | 36,300 | 1.73, 1.54 |
| | 28,100 | 18,900 | 1.49, 1.43 |
| | 10,100 | 12,700 | 1.08, 1.20 |

The build that got more of the cores acked more, so these do not separate the bound from chance. A first pair, run one after the other beside a compiler, gave 45,000 and 6,000. It needs repeating on a quiet machine.

One line serves all stripes and both acks. So on a saturated gateway a stalled stripe, or global writes just before a cut is known, hold back other writes of over 256 bytes sooner than they did.

## Not done

A flood with global acks does not wait for the link's grant, so from idle its whole megabyte goes in before any thread is saturated. On the slow core its bystander waited 2.6 to 4.3 s without the bound,
and about 0.4 s with one that always applies. It was not run there as built, and has no test. On the fast core it waits 486 to 718 ms.
