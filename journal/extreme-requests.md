# Extreme requests, beside innocent clients

**The problem.** An independent review stopped every region in four ways, each with valid requests. No test had noticed: the fuzzer
sends what is malformed, the simulator what is small, and the benchmark what is usual. Four scripts would have shown only that those
four were mended.

## Options

| | for | against |
|---|---|---|
| more of it in the simulator | replays exactly | It has no memory, no threads and no front, which is where the costs were. |
| the Rust client on both sides | little code | It resends and goes round trouble, which hides a refusal. It cannot stop halfway through a request. |
| **real processes, and each spelling by hand** (chosen) | measures what the promise says | It goes by the clock, and needs the machine to itself. |

A shape leaves one count open, which is lowered until the gateway's own decoder and checks accept it. So when a limit of 32,768
attributes a request came in, the requests moved to it with no change to the generator.

## What it found

The build from before the budgets failed 16 of the first 22 kinds, at seed 0 and on a busy machine. One history took a node up by 407 MiB.
One read kept a thread running for the 3 s that we watched. After 1.5 s of writes to new attributes, `verify` had not ended in eight minutes.

Once large requests were paced, what was left was whatever lay just under each new line, or was no call at all:

| sent | innocent's wait | what was done |
|---|---|---|
| 2,048 writes at once, each just under 16 KiB | 1.0 to 2.8 s, in 5 of 6 seeds | changes are paced from 4 KiB |
| 16,384 requests at once for `/metrics` or the status | 1.0 to 1.5 s, in 3 of 3 | Those who ask together share one answer. The longest wait in 6 seeds was then 316 ms. |
| a new TLS connection for every call | to 2 s | Over half of the thread's time was P-384, the library's first choice for agreeing on a key. It is now X25519. |

## Wrong guesses

- We first stopped a crowd when its requests *might* have logged 32 MiB a second. That let 24 transactions through, far too few for a burst.
  It now stops when the disks have really grown.
- A write whose bookmark has a position in the future does not wait at all. One that names another region's future block does.
- Having the listener give up its thread after every 8 connections only moved the wait from old clients to new ones. Six runs of six
  failed with it, and five of six without, so it was dropped.

## Eight seeds on a quiet machine

Each run had 16 cores of 32, beside one other. Seeds 1, 2, 3, 4 and 7 passed. The other three failed once each:

| seed and kind | the wait before | after |
|---|---|---|
| 8, `many-writes` | a new client's 1.05 s; and a write's 1.37 s, with that kind alone | 388 ms; and 394 and 514 ms alone |
| 6, `light-writes` | a search's 1.02 s | 247, 538 and 688 ms |
| 5, `mixture` | a search's 2.19 s | 1.02 and 1.66 s; [mended later](#verify-beside-a-flood-of-words) |

After the changes seed 0 passed whole, with 357 ms at most. The other seeds were not run whole again. Seed 6's `mixture` had 339 and 792 ms,
and once failed by a new client's 1.14 s, while a compiler had the same cores.

**Many writes of 2 KB, to one entity.** We guessed that turns were too long, or unfair. A gateway did start writes in the order that they came, and now
takes them round robin by session, but that alone still gave 1.13 and 1.15 s. Credit counts calls and has no limit until it meets
a queue, so tens of megabytes got in at each gateway, all for one stripe. [Admission](../crates/roles/src/gateway/admission/mod.rs) now also bounds the bytes of the writes that are running.
With 4 MB a gateway no thread was full, and four runs still failed by 1.11 to 1.45 s: a stripe sends another region only 4 MB a round trip.
It is 1 MB for each core, and the first 256 bytes of a write are not counted. The price is that writes of 1 to 4 KB go no faster than that in a round trip.

**An index's large applies** ran at low priority, though searches wait for them, and no longer do. That seed failed only narrowly, so three passes are weak evidence.

## Verify, beside a flood of words

Seed 5's `mixture`, after its earlier kinds, held up a search for 1 to 2.2 s. Digests filled all 16 cores, and we blamed them alone. Each line adds to the one before.
All ran on busy machines, so the waits are only a guide.

| change | the search's wait |
|---|---|
| A digest never copies a zone's recent changes at one go, and a node's digests [share half its cores](../crates/server/src/host/throttle.rs). | 1.13 and 1.12 s |
| A stripe's leader counts the indexing of long text twice, which halves the rate at which it takes that. | 1.33 s |
| A settlement is paced by the memory that is left, and so ends before that runs out. | 756 ms; and 621 ms, with all of seed 5 passing |

What was left after the first was an apply that found memory full, and finished a whole settlement at one go: over 0.5 s of one thread's work. The pace had been set by the
size of values, and a new word takes over thirty times its size. The last change was not tried without the second.

Digests could have queued instead, but an index drops their position within 90 s.

## What still fails

**Texts of 1 MB, all of distinct words,** enter the log at once at every stripe's leader, and an index then has over a second's work. Before the last two changes above, on busy machines, `words` or the
kind after it failed in three of six runs, by 1.6 to 2.3 s. Nothing spreads out that first burst, so it may still.

Earlier, of the 16 clusters of seeds 1 to 8, on a busy machine, 7 once failed by a wait of 1.06 to 2.44 s: four at a new TLS
connection, and three at a search. None failed in any other way. [The first cause is mended](a-flood-of-connections.md). Since then:

| how it was run | passed | failed |
|---|---|---|
| three clusters at once, on ten cores each, with the host taking cores away | seeds 3 and 4 | once in each of 1, 2 and 5: a new connection at 1.36 s, and searches at 2.26 and 1.12 s. In each, some thread had waited 0.9 to 2 s for a core. |
| later, on a shared machine, half a cluster's kinds at a time | seeds 6 and 7, and three quarters of 8, with a longest wait of 965 ms; and those three kinds by themselves | the rest of 8 was not run |

**Light writes can be sent faster than an index takes them,** at least where the index is short of a core, and a search then waits.
`--seed 2 --cluster plain --kind light-writes` gave 794 ms with `--seconds 3`, and 1.03 s with 12, on a crowded machine. A slow index did not slow writers then; [now it does](bugs/index-falls-behind.md).

A third is mended for sessions. When calls are late, [admission](../crates/roles/src/gateway/admission/mod.rs) lets fewer run, and whoever had the most in
progress kept the places: a client with one call was refused beside a session with 1,024 small writes. A session's writes past its first four now
have places of their own. A caller that opens a connection for each write still looks like that many clients.

**The last sweep,** of seeds 0 to 8 on 4b32053, each on 16 threads of a machine that other runs shared: eight passed. In seed 3, a new client's first call waited 1.02 s, while a
gateway's thread was 84% busy with a flood of transactions that each had 1,024 adds. It was not run again.
