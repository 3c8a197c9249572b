# commits-collapse

**Since [the one flow control](../reported-capacity.md), and [its changes for shared cores](../three-times-capacity.md):** the tests that were expected to fail pass. [Shedding at the client](../shedding-at-the-client.md) fixed most of what was left. The rest of this page describes the code before both.

## How it showed
At two to three times a cluster's capacity, commits fell from 6,900 a second to almost none, and could stay low for a minute after the load had dropped.
A first fix gave each gateway a fixed number of queries at each shard. With that, conditional transactions still fell from 6,200 a second to 600, and gets from 20,000 to 300; neither had recovered 5 s later.

## Cause
There were several, found by measuring after each change. In all of them, work that waits makes more work.

1. **Waiting calls took the processor.** Every 20 ms a gateway visited all of its calls to find those that had timed out. With 100,000 waiting in the cluster, such scans were about 40% of a profile.
2. **Nothing held pre-reads back.** And reads were let through all at once whenever a store had been silent for 200 ms, which overload itself brings about.
3. **Too much was in the log.** A cluster could have 24,000 transactions there, whatever its speed. Past 800 ms each was sent again, and so were late gets.
4. **A store got 64 gets done in each round of its thread,** while a gateway on that thread read for 4 ms.
5. **Requests can wait in sockets,** where no timeout runs, and the gateway then serves callers who have given up. A test shows that; its part in the fall was not measured.
6. **The Rust client fled.** A busy gateway looks stalled, so the client moved, and sent all its calls again. Refusals paid for the next move. Gateways reported 5,000 commits a second while their callers saw 200.

## Fix
1. Timeouts are kept in order.
2. Each shard has a queue for reads and one for pre-reads (`gateway/shard_queues.rs`), in which tokens and sessions take turns. One that is down or behind has none, so it holds up no other.
   Any queue that has begun to refuse keeps only a quarter of a second of work, and refuses the rest at once (`call_queue.rs`).
3. The slots at a key-value shard and in the log follow the measured delay (`limit.rs`). Nothing is resent to a leader that is still answering earlier requests.
4. A store's jobs grow with its queue, and large ones have a thread of their own.
5. A session that is being refused, and is 300 ms behind, refuses its requests undecoded until it has caught up.
6. A move costs ten served calls for each one that it sends again. A gateway that has said that it is overloaded has 2 s to answer a ping.

While plain writes are being refused, their credit ignores the gateway's own lateness and half of the stores' queue, since refusing causes some of both.

An independent review found two more:

- A longer round trip was believed only with no queue, and plain writes keep one. After a rise from 40 ms to 1 s, a fifth of the transactions that the log could take got in, for as long as the writes went on.
  Now a rise is also believed if it is over four times the queue.
- A write with text waits for index credit first, and that queue never shed. What it held kept the writes' own queue refusing for 8 s after a burst. Now it sheds whenever the call's own queue does, as does the queue for the regional window.

A second review measured again, and found two that slowed the return to normal:

- Transactions wait in one queue for credit and for a slot, and took the slot only after their pre-reads. So one free slot let every newcomer leave the queue: 1.8 pre-reads were made for each commit, and the hints went by a rate that was never served.
  One that has queued now holds its slot for the first 250 ms of its pre-read.
- Hints wrapped around, so a flood's refused callers kept coming back within their timeouts, for 5 s after it had ended, and had new callers refused in turn. Once a queue has stood for 3 s, hints go by the rate that it has served,
  and wrap only between 5 and 10 s.

## Measured
The aim: at three times capacity, over 70% of it is served, and all is normal within 5 s of the burst's end. Nine nodes of a release build shared two cores, and `meridian bench` had three others, with up to six threads.
The rest of the machine was busy. Capacity is what was served in the seconds before the burst, at about the most that could be. Each line is one run, with a burst of 12 s.

| a second | capacity | offered | served | in the worst second | the last call to fail was due, after the burst |
|---|---|---|---|---|---|
| read-then-commit transactions | 5,900 | 18,000 | 6,200 (104%) | 4,500 | within 4 s |
| conditional transactions | 6,600 | 18,000 | 5,500 (84%) | 2,900 | within 5 s |
| gets | 42,000 | 130,000 | 29,000 (69%) | 23,900 | within 3 s |
| plain writes | 14,500 | 45,000 | 12,500 (86%) | 8,500 | within 7 s |

So gets and plain writes each missed the aim narrowly. To refuse a get costs nearly a third of serving it, and 135,000 a second were refused, retries included.
Latencies took about 3 s longer than failures to settle, while the benchmark resent the calls whose outcomes were unknown. Regions' shares were uneven, at times by over five to one.
These were the last runs of several, and the constants were tuned between them; the stores' target was 500 ms in the first three lines, and has since been cut to 400.
An earlier run of conditional transactions, with a target of 150 ms, served 88% but had failures for 9 s.

The first reproduction, with the same build as those three lines, now passes. But it has more data and a burst of 20 s, and **in the last 12 it served only 62%**: 4,358 a second of 21,000 offered, against 7,050 before.

### Measured again
Every run of the second review, with the same burst, and half of capacity afterwards. The nodes had two cores and the benchmark four, of a machine whose others were all busy. "Before" is what was served at a third of the burst's rate;
where more was served in the burst, that was short of capacity. A run is *late* if the benchmark itself fell seconds behind, and so spent its calls' timeouts. The runs marked * had only two or three of its threads, and the others six.

| a second | before | served | in the last 6 s | the last call to fail was due, after the burst |
|---|---|---|---|---|
| **without that review's two changes** | | | | |
| read-then-commit*, late | 7,000 | 93% | 56%, and none at the end | within 3 s |
| read-then-commit, late | 7,000 | 95% | 86% | 3 s |
| conditional*, late | 6,400 | 100% | 100% | 7 s |
| conditional | 6,100 | 92% | 88% | 8 s |
| gets*, late; twice | 42,100; 40,600 | 108%; 113% | 111%; 127% | 5 s; 4 s |
| gets, late | 42,000 | 110% | 97% | 8 s |
| plain writes*; twice | 13,100; 13,000 | 74%; 168% | 72%; 145% | 4 s; 2 s |
| **with them** | | | | |
| read-then-commit | 6,500 | 81% | 76% | 5 s, and waits were normal after 7 |
| conditional | 6,100 | 122% | 108% | 4 s |
| conditional | 7,400 | 81% | 68% | **7 s** |
| gets, with the nodes on one core so that the benchmark kept up | 17,900 | 117% | 112% | 1 s |
| plain writes | 18,000 | 121% | 119% | 4 s |
| plain writes | 21,900 | 92% | 92% | 3 s, and waits were normal after 5 |

Two more runs were stopped before they had a result. The first reproduction passed, run once on the last build: 3,160 a second in its last 12 s, against only 4,130 of the 7,500 offered before (77%).

## Waves
An independent review then found worse in the simulator, where the limit is not the processor but the 600 transactions a second that stores can apply. **Commits came in waves.** Of the transactions that began in the last 6 s of a burst of 12,
about 300 committed, where there was room for 3,600; and after a burst of 4 s, waits were long for 10. Credit falls to almost nothing while the stores are behind. When they have caught up, the reported queue drops to zero at once, and credit that is
hardly used is unlimited. So all that had waited went in together, 3,500 transactions in a quarter of a second, and the stores were 6 s behind again.

Now a gateway also paces transactions by the stores' rate. The queue says how far back in the log the stores are, and so how much they have applied, and how fast.
The pace is the best such rate, raised or lowered to keep half a second of the gateway's transactions unapplied. It starts when the queue passes 250 ms, if transactions have come half as fast again as that rate.
So a stall or a flood of other calls starts none, and one slow copy is not in the queue at all. It grows by a tenth each heartbeat while the queue is short, and is lifted once no transaction has waited for 3 s.

Each line is at three times capacity through nine gateways, unless it says otherwise. Commits are counted by when their transactions began, so they are under 100% while waits shorten, though the stores are busy.

| | served in the worst 3 s | waits are normal after |
|---|---|---|
| before: bursts of 12 s and 4 s | 1% | 10 s |
| 12 s, five seeds | 75 to 79% | 1 s |
| 4 s, five seeds | 80 to 83% | 3 s |
| 1, 2, 7 and 25 s | 78% or more, where it lasted that long | 1 to 4 s |
| stores that apply 200, and 1,500 | 80% | 1 s |
| 1.2 and 2 times capacity | all, and 80% | 5 s, and 1 s |
| six times | 45% | 1 s |
| west is 400 ms away | 69% | 1 s |
| through three gateways, and one | 81%, and 80% | 2 s, and **6 s** |

**What failed.** Resuming from a half, or a quarter, of the rate before the queue: commits still fell to a sixth of capacity, since credit then grows severalfold before the queue shows.
Steering by the queue's age, and not by the count of what is unapplied, made the rate swing by half. Starting at a queue of 400 ms let so much in first that the worst 3 s had 63 to 76%; 800 ms was worse.

### Beside a flood of writes
An independent review found that the pace put plain writes before transactions. Writes were offered at 2.5 times capacity, and then transactions began at one gateway, at half of it. Their pace started from almost nothing. The writes kept a queue as long
as the one that it aims for, so it hardly grew: a third to a half of the transactions failed, for as long as the flood lasted, where none had without a pace. The first mend was to aim for a backlog of a second while the gateway's own plain writes waited.
In five seeds at most two then failed, though some wait for up to 5 s at first. A burst of transactions among plain writes, at a sixth of capacity, is served about as before: 59 to 85% in the worst 3 s, against 56 to 72%.
So it mostly misses the aim of 70%, either way. Waits are normal about a second later than they were.

Aiming that high at all times made waits in a burst 5 s, where they are 1. Faster growth, or a later start, brought back smaller waves.

That did nothing if the flood was at the other gateways, and up to a third of the transactions still failed. The true cause was that each gateway took a ninth of the stores' rate as its own, as if the others' writes would not yield.
Now hubs tell each gateway what share of the cluster's recent verdicts were its own. It takes that share of the whole rate, or an equal one if that is more, and the higher aim is gone.
With either flood no transaction fails, since half of the capacity starts no pace. A burst among plain writes, at a sixth of capacity, is served at 67 to 73% in the worst 3 s (two seeds).

## Callers who came back
A burst through one gateway took 6 s to pass in the simulator, and on processes transactions took 7 to 9. We had blamed the stores' lag, wrongly. Traces of the gateways showed that with cores as the limit the stores' queue
is mostly under 50 ms, and no pace starts. It was the callers who had been refused, coming back as they were told to:

- **The times that refusals had booked were forgotten whenever the queue ran empty.** That happens often in a flood, since a busy machine answers in bunches, and a bunch frees more slots than there are calls waiting.
  The same seconds were then booked over and over. Now bookings last until the queue has stopped shedding.
- **Bookings took all of the queue's rate,** so with new callers there was overload for a whole timeout after the burst. Once a queue has stood for 3 s, they now take half. Half from the start served less of a burst among plain writes.

In the simulator, bursts of 5, 7, 9 and 12 s through one gateway now pass within 3 s.

On processes, nine nodes had two cores to themselves, and the benchmark six. It offered about the capacity for 6 s, three times that for 12 s, and then half. These are all the runs but a trial of the script, on a machine whose other cores were busy.
*Normal* means that no call fails, and that every region's p99 is under three times what it was before.

| a second | before | served | in the worst 3 s | normal after |
|---|---|---|---|---|
| **without these changes** | | | | |
| read-then-commit | 6,100; 6,400 | 84%; 85% | 63%; 73% | **9 s**; **8 s** |
| conditional | 6,200; 5,600 | 74%; 96% | 53%; 77% | **7 s**; 4 s |
| plain writes | 15,000 | 114% | 62% | 5 s |
| **with them** | | | | |
| read-then-commit | 6,600; 6,700; 6,400 | 82%; 101%; 105% | 74%; 79%; 93% | 5 s; 4 s; 2 s |
| conditional | 5,700; 6,100; 5,600; 6,300 | 79%; 87%; 117%; 94% | **58%**; 78%; 103%; 89% | **not in 12 s**; 5 s; 2 s; 4 s |
| gets, with the nodes on one core | 18,000 | 95% | 87% | 2 s |
| plain writes | 15,800; 13,300; 15,000 | 87%; 130%; 120% | **54%**; 86%; **68%** | 4 s; 3 s; 5 s |

The first reproduction passes: 5,011 a second in its last 12 s, against 6,928 before (72%).

## Not fixed yet
**One run of conditional transactions in four had not recovered when it ended, 12 s after the burst,** and we have not shown why. It left 38,000 outcomes unknown, against 2,000 to 23,000 in the other three, and the benchmark sends all of those again once a burst is over.
Its nodes also had only 1.3 to 1.9 of their two cores just then, so something else may have held them up. In the runs of transactions that we counted, starved hubs changed leaders some twenty times, and each change has gateways send everything again.
No test shows that slow recovery.

The simulator can now give all nodes [one core](../../testing/sim/src/world/shared_core.rs), which charges for each call and each byte of a message. With a capacity of 2,700 a second, a burst at three times that fell short of 70% in some 3 s,
in each of six seeds. That counts commits by when their transactions began, as above. The log itself stays far busier, with those that began earlier and with some whose callers have given up.
On a core twice as fast the shortfall is too narrow to test. The model is rough: it has no sockets, and nothing is preempted.

Plain writes are served at over 70% through a burst as a whole, but unevenly: two runs of three had 3 s below that.

In the simulator, a burst of transactions in a flood of plain writes gets about 40% of the capacity in its worst 3 s; it was 19%. At six times capacity it gets about half.

## The queue that a long burst leaves
`a_burst_keeps_the_stores_busy…` missed its limit by 5 ms, because it had no margin by design. A caller with nothing queued is never refused at once, so lone callers kept each gateway's queue at its full 0.8 s.
After the burst that drains by the spare 30% of the capacity, which takes 2.7 s, and the stores have 0.1 s of work queued too.

Now a plain write waits only 0.5 s once a flood has lasted 2 s. As much is served. The cost is that such a write is refused 0.3 s sooner.

| the longest wait 3 s after the burst, in ms; the limit is 250 | seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 0.8 s | **255** | **386** | 202 | **259** | 216 | 220 |
| 0.5 s | 208 | 211 | 205 | 209 | 210 | 205 |

The same test holds transactions' p90 to 250 ms, and that has no margin either: in seeds 2 to 6 it was 230 to 248 before, and 239 to 251 now.

**Transactions and reads keep the longer wait.** Shortening theirs made `and_serves_most_of_it_throughout_a_burst` fail. It counts commits by when they began, so whatever the wait falls by is missing from those seconds, and it has only two points to spare.
Doing it gradually only spreads that: on two seeds the worst 3 s had 72% with no change, 71% if the wait fell by 30 ms a second, and 68 and 70% at 50.

`the_queue_that_a_long_flood_leaves_is_gone_in_two_seconds`, in `crates/flow/tests/retries.rs`, has the cause.
What is left is in `one_shared_core_serves_four_fifths_of_its_capacity_throughout_a_burst`, in `bursts.rs`, which is expected to fail.

## Test
- `a_longer_round_trip_is_not_taken_for_overload_though_writers_keep_a_queue` and `writes_that_wait_for_index_credit_too_are_normal_soon_after_a_flood`, in `crates/roles/tests/gateway/`.
- `crates/roles/tests/gateway/overload.rs`: `a_small_store_or_log_stays_useful_under_a_flood_and_is_normal_soon_after` has the fall itself. Also `transactions_whose_pre_reads_the_stores_cannot_take_are_refused_likewise` and `a_session_that_floods_is_refused_at_once_and_keeps_out_no_other`.
- In the same file, `a_flood_of_transactions_makes_no_pre_reads_for_those_that_the_log_cannot_take` and `callers_who_come_back_do_not_prolong_a_flood`.
- `crates/stores/tests/replica/main.rs`: `a_backlog_of_gets_is_answered_in_a_few_rounds`.
- `crates/server/tests/frames.rs`: `an_overloaded_session_that_falls_behind_catches_up_by_refusing_requests_unread`.
- `crates/client/tests/hedge.rs`: `a_client_with_many_calls_in_progress_does_not_move_again_soon`, and `a_gateway_that_has_said_that_it_is_overloaded_is_not_soon_given_up_for_its_silence`.
- `testing/sim/src/progress/bursts.rs`: `most_of_the_capacity_is_served_throughout_a_burst_of_transactions` and `all_is_normal_five_seconds_after_it` have the waves. The tests in `gateway/store_pace.rs` show what starts no pace.
- In the same file, `transactions_that_begin_in_a_flood_of_writes_displace_it` and `and_one_that_is_at_other_gateways`.
- For the callers who came back: `and_after_a_long_one_at_a_single_gateway` and `and_after_one_of_seven_seconds` there, and `nor_if_verdicts_come_in_bunches` in `overload.rs`, which stands for busy processors.
  The last fails if bookings are forgotten, the second if they take all of the rate, and the first only with both. The second used to allow 5 s, and then passed without either change; it now allows 3.
- Expected to fail, in `bursts.rs`: `most_of_the_capacity_goes_to_a_burst_of_transactions_in_a_flood_of_writes`, and for cores `and_serves_most_of_it_throughout_a_burst`.
  `one_shared_core_keeps_up_with_its_capacity` shows that the latter's capacity is real.

No test shows the first cause, which is only processor time, or the change to write credit.

## Cost
One gateway gets at most 256 answers from one shard in each round trip: 3,200 a second while it must use a copy that is 80 ms away. While verdicts are slow for any reason but distance, it may have as few as 150 transactions in the log.
A lost message may be resent 300 ms after the last earlier answer, and so later than before. A client that has just been refused, or has just moved many calls, takes longer to leave a gateway that has really stopped.
While writes are refused, the stores' queue may settle at twice what it did. Requests that are refused undecoded are in no metric.
In a sustained flood most hints are over 5 s, so a refused call with the default timeout is not tried again. Hints are booked by token, so the flood's are also given to any other client of that token that is refused, or to anybody without tokens.
A burst of transactions that meets a queue of 250 ms is paced from then on, where it used to be free until 800. If the stores could have taken it after all, some of it waits for a second or two while the pace grows.
Hubs' progress messages are one or two bytes longer. Hints reach 5 s sooner, so at a load only a little over capacity some calls now fail that would have waited for 4 s.
