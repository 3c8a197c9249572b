# Hot entities: the log is the line

**The problem.** `testing/workloads/hot.toml` offers 2,000 read-then-commit transactions a second to 10,000 containers. The
busiest is offered 200, and a round trip allows it about 15, so a fifth cannot commit whatever is done. With no
protection the commits did not collapse, because a rejection is cheap and carries fresh values. But each commit cost six
logged attempts, the hopeless callers were left with `unknown` after a full second, and west won 3% of the busiest ten.

## What an answer may do

We first meant to reject doomed attempts at the hub, with fresh values, as the design's model does at 1.04 attempts for
each commit. That cannot keep the promises. A rejection has a position of its own and a resend must get the same one, so
it has to be logged. And a hub cannot even refuse a proposal: the network may have repeated it, and the other copy may be
logged. So a gateway *knocks* first, and refuses only what it has never sent. That costs a transaction on a hot field one
round trip inside its region. A cold one pays a hash lookup for each read.

## Three answers

The simulator runs the real roles on this traffic, with no noise and no shortage of CPU
(10 s, every slot free; the example that printed these tables is last in 985303b).

| | within 1 s | attempts per commit | refusals/s | west on the ten busiest | at five times the rate: commits/s, attempts, refusals/s |
|---|---|---|---|---|---|
| none: retry at once | 79.8% | 6.14 | 0 | 3% | 6,473, 11.79, 0 |
| none: jittered backoff | 77.8% | 2.91 | 0 | 4% | |
| turn away the doomed (5248df0) | 78.8% | 1.35 | 8,307 | 2% | 6,358, 1.49, 68,720 |
| turns inside each region (6b9ee5e) | 79.4% | 1.53 | 754 | 2% | 6,422, 1.74, 6,788 |
| **one line for all regions** | 78.9% | 1.29 | 856 | 31% | 6,351, 1.41, 7,375 |

These five were run on one version, shortly before the commits named. For the first two, set `HOT_FIELDS` to 0.

- *Try turning away doomed attempts before they cross regions, with no line.* One attempt at a time from each region, and
  the rest refused. It is far less code. But it moves the storm to the gateways and the key-value store, and a caller
  who resends after a refusal, as `refused` invites it to, stays doomed. Only the simulator's callers were taught to read again.
- *Try turns inside each region only.* The three regions' turns race, two lose, and west is nearly always one of them.
- **One line.** The rejection that must be logged anyway is the caller's place. Every hub sees the same rejections in the same
  order, so the regions share a line with no message between them, and a new leader already has it. The gateway holds the
  rejection until its turn. Its values are old by then, so it says `read_again`.

Fairness costs the last point of commits: a turn in west takes twice as long as one elsewhere.

## How the line holds up

Also simulated, with no protection in brackets.

| callers, or event | within 1 s | attempts | west on the ten busiest |
|---|---|---|---|
| no id, any gateway, retrying at once whatever they are told | 77.3% (79.4) | 1.31 (5.91) | 31% (3) |
| never reading again, and resending at once | 72.8% (79.9) | 1.46 (6.14) | 21% (3) |
| half walk away when rejected | 69.4% (72.7) | 1.24 (1.76) | 32% (8) |
| thinking for 50 ms | 73.1% (73.3) | 1.31 (4.87) | 29% (0) |
| thinking for 300 ms | 56.2% (56.0) | 1.61 (2.95) | 18% (6) |
| 5 s of patience | 72.7% (77.0) | 1.46 (22.86) | 28% (1) |
| 40 gateways in each region | 78.4% (80.0) | 1.30 (6.13) | 30% (2) |
| a sequencer's leader is down for 2 s | 77.3% (78.7) | 1.30 (5.97) | 31% (4) |
| west is cut off for 2 s | 73.5% (74.9) | 1.36 (6.08) | 24% (3) |

Callers who waste their turns are the price: up to seven points. Simulator seeds from 2000000000 put a crowd on two
containers through every kind of fault. A thousand passed, with 91,188 turns taken and 276,271 refusals.

## On real processes

`meridian bench testing/workloads/NAME.toml --scale 0.05 --data-scale 0.005 --duration 20`, with disks in memory, at idle
priority on a shared machine. Triples are east / central / west. No run had a breach.

| | within 1 s | attempts | hot commits/s | shares | west on the ten busiest | cold p99, ms |
|---|---|---|---|---|---|---|
| `hot`, no protection | 79.4% | 6.00 | 1,484 | 36 / 35 / 29 | 2.6% | 71 / 70 / 111 |
| `hot-backoff`, no protection | 77.7% | 2.90 | 1,454 | 37 / 35 / 29 | 3.2% | 80 / 82 / 120 |
| `hot` | 76.6% | 1.27 | 1,433 | 34 / 33 / 33 | 30.6% | 88 / 85 / 129 |
| | 79.3% | 1.27 | 1,483 | 34 / 33 / 32 | 30.1% | 55 / 55 / 97 |
| | 79.3% | 1.27 | 1,483 | 34 / 33 / 33 | 30.5% | 54 / 54 / 94 |
| | 78.9% | 1.27 | 1,475 | 34 / 33 / 33 | 30.6% | 66 / 66 / 106 |
| `hot-none`, after each of those | | | | | | 60 / 58 / 98 |
| | | | | | | 54 / 54 / 94 |
| | | | | | | 54 / 54 / 94 |
| | | | | | | 57 / 57 / 100 |
| `hot-even` | 100.0% | 1.01 | 1,872 | 34 / 33 / 33 | | 116 / 115 / 160 |
| `hot-fivefold` | 63.2% | 1.35 | 5,942 | 34 / 33 / 32 | 28.1% | 67 / 64 / 105 |
| `hot-moving` | 80.1% | 1.29 | 1,497 | 34 / 33 / 32 | 29.9% | 63 / 62 / 104 |
| `hot-gps` | 79.4% | 1.27 | 1,483 | 34 / 33 / 32 | 29.1% | 58 / 58 / 99 |
| `hot-conditions` | 100.0% | 1.07 | 1,870 | 34 / 33 / 33 | 32.7% | 79 / 76 / 118 |

As conditions, the hot p99 was 80 / 76 / 119, and the 0.07 is those that were declined because their slot was taken. Of the
callers who could not be served in `hot`, 99.8% were refused, where 99% had been left with `unknown`.

The p99s follow the machine's other work more than ours: the two quietest pairs agree within 4%, and the other two do not.
Ten runs are left out. In eight the machine's load was over 70 and most of them failed cold transactions too, `hot-none`
among them. One was of the first version, with the generator 90 ms late: 70.5% at 1.30. And a second of `hot-conditions`
committed everything within a second, with both p99s between 650 and 730 ms.

On a quiet machine (70a5b3f, one run of 20 s each) the shares and attempts were the same to within a point. The cold p99
was 53.8 / 53.2 / 93.7 in `hot` and 53.8 / 53.3 / 93.9 in `hot-none`; as conditions, hot and cold were both 55.4 / 54.2 / 95.6.

## Wrong guesses

- **A refusal that comes at once is a storm of its own.** Callers who ignore hints drew 76,000 a second. The gateway now waits
  out the first 100 ms of the hint itself, which leaves 5,100 and costs a polite caller nothing.
- **A line of 800 ms** suits a storm, but would refuse thirty threads on one counter who could all be served in order. A line may
  now be as long as its callers' patience, and is kept short only once it has overflowed.
- **A turn kept for its caller's name** is wasted on those who use a new name for each request: 71.5%. A line that sees this
  gives the next turn to whoever comes first: 78.8%.
- **Timing turns by the hub's clock.** A region catching up after a cut saw turns take no time, and let in far too many.
  Commits on the busiest ten fell from 150 a second to 105. By the log's clock they fall to 138.

## Should conditions and blind writes wait for the line?

They take no turns, so a stream of them can starve those who read and then commit the same field. We built the remedy
("Try making blind writes and conditions wait while a beaten turn is tried again", 617bfbf). While a field has a line, whoever writes it
without reading it knocks too, waits aside for up to 300 ms, and is never refused. With no line nothing changes.

Simulated, with a share of the usual storm written blindly. Each cell is for the ten busiest containers: the commits a second by
those who read first, and then the blind writes' p50 / p99 in ms.

| blind writes wait | a tenth are blind | half | nine tenths |
|---|---|---|---|
| **never** | 112; 49 / 92 | 48; 49 / 92 | 16; 49 / 92 |
| for a turn's last try | 113; 51 / 127 | 50; 53 / 163 | 17; 53 / 180 |
| once a turn has been beaten | 115; 86 / 227 | 57; 89 / 242 | 28; 88 / 248 |
| during every turn | 125; 348 / 392 | 93; 243 / 392 | 40; 144 / 389 |

It cannot be cheap. A turn needs the field left alone in all three regions for a whole round trip, and what is already on its way
beats the first try. So every commit won for a reader costs all the blind writers two or three round trips. We took it out again:
conditions are what we tell a starved caller to use, their p99 would be up to four times worse, and any caller could bring that about by
losing twice a second. A pointer's target and a plain write could not have been held back anyway.

**Not done.** A transaction on several hot fields waits in one line only, and can be beaten on the others.

## At the whole peak: the ceiling, and callers who come back

Only 64% committed within a second at the whole peak, against 79% above. A field takes one commit for each turn, so at best the share is
the sum over containers of the lesser of their rate and one a turn:

| a turn takes | 40 ms: west starves | 53: the floor, shared fairly | 61: the simulator's | 81: a loaded cluster's | 110 |
|---|---|---|---|---|---|
| the ceiling | 83.2% | 80.5% | 79.2% | 76.4% | 73.4% |

So a slow cluster explains only a few points. The rest was patience. `peak.toml`'s callers try for five seconds, and a refused one came back
about four times, so most turns on the busiest containers went to callers who were late already. The simulator's "as at the peak" shows it.

| | within 1 s | on the ten busiest, a second | refusals/s |
|---|---|---|---|
| before | 69.2% | 37 | 1,999 |
| an overflowing line is kept to 500 ms, not 800 | 70.0% | 50 | 2,467 |
| it is kept short for 30 s, not 1 | 69.2% | 37 | 1,999 |
| each refused caller is told to come back after the one before it, within 2 s | 70.4% | 55 | 999 |
| **the same, within 10 s** | 72.4% | 97 | 517 |

A caller whose hint is past its deadline now fails at once, and not after five seconds. No more commit in all: the same turns go to
callers who have waited less. Those with a second of patience lost about half a point (79.0% to 78.5%, with other changes between).

On real processes, with the whole storm but a fiftieth of the peak's other traffic, 75.1% committed within a second (one run of 20 s). Before this change,
40,000 transactions a second and nothing else gave 68.4% and 68.6%, on a slower cluster. So those are no pair, and the whole peak is yet to be run.
