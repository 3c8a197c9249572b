# Three times capacity, on shared cores

[Shedding at the client](shedding-at-the-client.md) has since replaced the window, and the steering of the cores.

**The problem.** With [reported capacity](reported-capacity.md), a burst of transactions on one simulated core was served at 53% of capacity in its worst 3 s.
On 33 machines, [twice the peak](peak-and-twice-the-peak.md) cut acked updates to a third: the gateways' threads went to calls that they refused, and clients dialled again.

## Four causes

1. **Refusals fill the processor.** A refusal costs about a third of a served get, so at three times capacity nothing that a gateway does can leave it 80%. The excess has to stay at the client.
2. **Slow gateways were pinged, and others dialled.** A ping costs as much as a refusal, and a TLS handshake as much as a dozen calls.
3. **Reads did not yield.** They had the same target as transactions, and a least rate of 7,700 a second on a core that can commit 2,500. So every transaction made its read, and most were then refused.
4. **A burst got in before its queue was heard of.** That takes 0.9 s when the cores are full, and let in three seconds of work.

## What was built

- **The Rust client has a congestion window** for each kind of call, from the first refusal that names a resource. It refuses the excess itself, with hints that it books as a gateway does.
  An `unknown` within a timeout of under 600 ms counts as a refusal.
- **It neither pings nor hedges** for 5 s after a refusal, except for a ping after a second of silence.
- **On the cores, each class is steered by what it alone is served,** and reads aim at a queue of 100 ms, where transactions aim at 300.
- **While gateways are mostly busy, reads may grow by only a quarter** over what is being served, so they double in about a second.
- **A standing queue lets a call wait for 0.8 s,** where that shrank from 1.6 s to 0.25. A session that floods with reads is refused as soon as they could not be served in that time.
  Hints are spread out once a flood has lasted 2 s, and not 3.2, since a shorter queue books less ahead.

## In the simulator

`and_serves_most_of_it_throughout_a_burst` asks for 70% of 2,700 a second. That core can commit about 2,460 when nothing is refused, and about 2,080 beside the refusals of this burst,
whose callers have no window. So 77% is the most. The test counts a commit in the second in which it *began*, so any second that waits get shorter by is lost too.

| one seed, unless it says | worst 3 s |
|---|---|
| before | 53% |
| reads aim at 100 ms | 53% |
| and their least rate is a tenth | 53%, swinging between 1,360 and 1,970 a second |
| and they have a fixed 15% of the total | 55% |
| with that: reads grow by only half | 62% |
| with that instead: waits stay at 1.6 s | 67% |
| each class steered by itself, and waits that stay at 1.6 s | 56% |
| and reads grow by only half | 73%; but three tests of recovery fail |
| waits stay at 0.8 s; three seeds | 69 to 71% |
| and reads grow by only a quarter; three seeds | 71 to 74% |
| as built, but the step of growth rises near the target too; three seeds | 68 to 72% |
| **as built;** four runs | **72 to 73%** |

**What failed.** *Giving reads what transactions leave,* as on other resources. A read is a seventh of its transaction's work, so any error came back sevenfold.
*A fixed share* is stable, but right for only one size of transaction. *Higher targets* make larger batches, and swung more than they gained.

## On processes

[`tools/triple.py`](../tools/triple.py) on a quiet 32-core machine, five clusters at a time, with TLS and tokens, and disks in memory. Nine nodes had two cores, or one for gets and for plain writes.
Each cell is one run with a burst of 12 s, and none had a breach. It gives the share of capacity in the worst 3 s, and how soon waits were normal.
A ramp finds the capacity, and stops at the first failures. So over 100% means that larger batches made more room than the ramp found.

The first round had a draft. It lacked the early refusal of reads and the rule for short timeouts, and its reads grew by half and kept only a twentieth.

| | capacity a second | before | the draft | without the client's window | with the old waits, and no limit on growth |
|---|---|---|---|---|---|
| read-then-commit | 6,600 | 76%, 7 s | 92%, 8 s | 77%, 7 s | 92%, 7 s |
| conditions | 6,000 | 136%, 2 s | 118%, 4 s | 127%, 4 s | 132%, 5 s |
| gets | 19,800 | 58%, 1 s | 73%, 3 s | 62%, 1 s | 58%, 4 s |
| plain writes | 4,400 | 183%, 1 s | 145%, 6 s | 155%, 4 s | 142%, 5 s |
| the mix | 0.023 of the peak | 122%, 2 s | 136%, 2 s | 146%, 4 s | 171%, 3 s |

| with timeouts of 300 ms | before | the draft | with targets of 30 to 80 ms |
|---|---|---|---|
| read-then-commit | 0%, over 9 s | 1%, over 9 s | 18%, 8 s |
| conditions | 0%, over 9 s | 0%, over 9 s | 18%, 5 s |
| gets | 49%, 1 s | 123%, at once | 112%, 1 s |
| plain writes, by the capacity above | 0% | no capacity was found | 29% |
| the mix | 48% | 70% | 73% |

- **The window is the gain on processes,** where a read or a get is what is refused. Handshakes fell from 1.8 processor seconds a run to 0.7, and from 1.4 to 0.7 for gets.
- **Gets lost their first two seconds,** until the first refusal came, and then had over 100%. With short timeouts they were refused at once, and lost none. Hence the early refusal.
- **Changes with timeouts of 300 ms collapsed,** before and after. The queues that the cluster aims at use up such a timeout, so it admits calls that all end as `unknown`.
  The benchmark's resends of those then keep the queue standing. Shorter targets swung, and would cost everybody else batches. Hence the rule for short timeouts.

## As built, against b06c94e2

The commits alternated three times on 32 AMD EPYC cores. The five kinds ran side by side, each on five to seven cores of its own:

```sh
tools/triple.py --cores 2 --only KIND --timeout-ms 5000 -- meridian bench --data-scale 0.002 --secure --dir /dev/shm
```

Gets and plain writes had `--cores 1`. Each commit used its own client, and b06c94e2 was built with the benchmark of f2315198, which adds timeouts for updates and reads. No burst had a breach or a crash.
**The host disturbed 40aabf2c's third run,** which waited 75 s for cores. The others waited 2 to 4.

Each cell lists the three runs. The capacity, and what was served over the whole burst, are in thousands a second; the mix is weighed in plain writes.
Brackets mean that the ramp found no capacity, so that of the run with 5 s was used. † means that over 1% of a region's calls failed in a second *before* the burst. The tool then has no limit for waits and goes by failures alone, so the true time may be longer.

| timeouts of 5 s | commit | capacity | served | worst 3 s, % | normal after, s | `unknown`, thousands |
|---|---|---|---|---|---|---|
| `transactions` | b06c94e2 | 6.1; 9.0; 7.9 | 8.0; 7.0; 5.7 | 122; 69; 68 | 4; 7; 5 | 2; 3; 2 |
| | 40aabf2c | 7.8; 8.5; 9.2 | 7.1; 6.9; 4.8 | 78; 63; 45 | >9; >9; >9 | 4; 5; 6 |
| `conditions` | b06c94e2 | 7.1; 9.4; 8.8 | 8.9; 8.0; 6.6 | 114; 77; 67 | 3; 6; >9 | 4; 12; 28 |
| | 40aabf2c | 7.9; 9.3; 6.6 | 8.8; 7.6; 6.3 | 88; 75; 63 | 4; >9; 7 | 5; 9; 10 |
| `gets` | b06c94e2 | 19.0; 26.8; 20.5 | 14.4; 14.2; 12.4 | 62; 40; 35 | 1; 1; 1† | 0; 0; 0 |
| | 40aabf2c | 13.5; 22.2; 16.6 | 22.9; 19.3; 15.0 | 132; 67; 70 | 2; 4; 1† | 0; 0; 0 |
| `writes` | b06c94e2 | 5.6; 11.1; 6.1 | 6.7; 7.1; 6.0 | 91; 58; 87 | 1; 8; 1 | 2; 15; 8 |
| | 40aabf2c | 3.6; 11.1; 8.9 | 10.0; 9.1; 8.0 | 175; 53; 79 | 0; 8†; >9 | 1; 19; 14 |
| `mix` | b06c94e2 | 9.7; 12.8; 10.1 | 15.9; 17.3; 13.9 | 155; 115; 109 | 1; 4; 6 | 1; 17; 10 |
| | 40aabf2c | 11.1; 19.0; 9.0 | 19.0; 17.6; 12.2 | 152; 78; 102 | 5†; 2†; 1† | 5; 7; 3 |

| timeouts of 300 ms | commit | capacity | served | worst 3 s, % | normal after, s | `unknown`, thousands |
|---|---|---|---|---|---|---|
| `transactions` | b06c94e2 | 6.6; 5.7; 5.7 | 0.1; 0.2; 0.3 | 0; 0; 0 | >9†; >9; >9 | 108; 130; 149 |
| | 40aabf2c | 3.9; 3.6; 3.2 | 3.4; 4.2; 4.4 | 77; 91; 106 | 2†; 4†; 1† | 11; 9; 7 |
| `conditions` | b06c94e2 | 7.0; 5.9; 3.5 | 0.1; 0.2; 2.3 | 0; 0; 41 | >9†; >9; 8 | 209; 179; 114 |
| | 40aabf2c | 2.9; 3.9; 3.7 | 5.2; 5.1; 4.5 | 157; 110; 112 | 2; 4†; 3† | 9; 18; 18 |
| `gets` | b06c94e2 | 25.8; 8.2; 13.9 | 4.6; 18.5; 17.7 | 14; 182; 116 | 0†; 1; 1 | 0; 0; 0 |
| | 40aabf2c | 18.1; 13.3; 12.5 | 20.3; 21.8; 21.5 | 95; 138; 155 | 0†; 1; 0† | 0; 0; 0 |
| `writes` | b06c94e2 | (5.6); (11.1); (6.1) | 0.0; 0.0; 0.1 | 0; 0; 0 | >9†; 0†; >9† | 100; 164; 112 |
| | 40aabf2c | (3.6); (11.1); (8.9) | 1.4; 2.1; 1.4 | 27; 15; 14 | 0†; 0†; 0† | 23; 48; 33 |
| `mix` | b06c94e2 | 6.9; 8.6; 9.5 | 2.5; 4.2; 4.9 | 23; 28; 36 | >9†; 6†; 0† | 67; 73; 76 |
| | 40aabf2c | (11.1); (19.0); (9.0) | 7.3; 6.6; 6.4 | 41; 23; 58 | 0†; 0†; 0† | 43; 64; 42 |

- **Transactions with short timeouts no longer collapse.** They commit 3,400 to 5,200 a second, where five of six runs had 300 or fewer. But calls begin to fail at a lower load: read-then-commit's capacity is two fifths less, which flatters its share.
- **Plain writes with short timeouts still miss,** and so does the mix. Its ramp now finds no capacity either.
- **More gets and plain writes are served** with timeouts of 5 s, in every pair. Gets still have their worst second first.
- **Read-then-commit recovers more slowly.** No run was normal within the 9 s that follow the burst, where b06c94e2 took 4 to 7. The cause was not traced.
- **The ramp is a poor measure.** One commit's capacities differ by up to three times, and a low one gives both a lighter burst and a higher share. What was served is steadier. So the draft's single runs above say little about each change by itself.

## Cost

- A call outside any session waits 0.8 s in a sustained overload, where it waited 0.25.
- On busy gateways, reads that rise tenfold at a stroke wait or are refused for about three seconds.
- A client with a fifth of its gets on an overloaded shard has its other gets held back too. After a stall that is longer than a short timeout, it may send one change at a time for up to 2 s.
- The client reads the resource from the end of the error's message, which is documented. A field for it would be better.

## Not done

The Python and Go clients have no window. Nothing has been run on many machines since.

Four other known issues were looked at, and left. None goes away by moving it into the scheduler.

| issue | why it stays |
|---|---|
| a huge text waits | If it went first, it would hold up smaller texts while its gateway saves up for it. That needs a second queue. |
| a cut takes more text | It is one constant, but that also sets the pace of every first second of text. What the larger backlog costs has still not been measured. |
| one query holds the slot | Other turns only move the lengths that time out. It needs queries that can be suspended. |
| a flood of writes delays a bystander | It comes from idle, so there is no use to stay near. With the changes above the bystander still waits about 1.6 s on that slow core. |
