# No rate follows the worst of many machines

**The problem.** On 108 real machines whose hosts stole time, with no fault, 60% of the updates were refused while the median worker was 60% busy.
The queue of "cores" was the sum of four delays: a get's time, the hubs', the worst of 11 stripes and the worst of 33 shards. It was over the writes' target of 50 ms
in 56 of 64 samples, and was no shorter with 51% acked than with 98%. Local runs had missed it, since a process that is stopped looks idle, and one that waits for a core looks busy.

## The instrument

[The simulator's noisy fleet](../testing/sim/src/progress/noisy_fleet.rs) has three hubs and 33 workers in each region. Each machine loses its core for 30 to 70% of the time, in slices of 5 to 80 ms,
and its packets are held up as often. Workers' packets are 3 ms late, and two workers' in each region 70 ms more. It is harsher than the real fleet: the old sum read about 270 ms, against 73.
Only nine workers have a gateway, since every gateway is granted 300 writes a second whatever happens. [The story](../testing/sim/src/progress/noisy_load.rs) offers 4,500 writes a second for 6 s.

## What each change gains

Writes with regional acks, on one seed. These runs charged 16 µs for a call, where the story now charges 300, and chose among a shard's copies by their standing queues (see below).

| the sum | queues stand at each machine first | shard by shard | a thread counts from | acked | most refusals were for |
|---|---|---|---|---|---|
| kept | no | no | 50% busy | 56% | `kv_apply`; `cores` on the seed with global acks, which had 58% |
| **deleted** | no | no | 50% | 63% | `kv_apply` |
| deleted | no | no | **90%** | 65% | `kv_apply` |
| deleted | **yes** | no | 90% | 74% | `kv_apply` |
| kept | yes | yes | 50% | 69% | `cores` |
| deleted | no | **yes** | 90% | 100% | |
| deleted | yes | yes | 50% | 100% | none, but the hubs' limit was in force in 100 of 123 samples |
| deleted | yes | yes | 90% | **100%** | none, and that limit in no sample |

So deleting the sum was needed, and was far from enough: with a slow worker in every region, the best region's worst shard is always slow. No change gains much alone, since any one rule that
follows the worst holds the writers down. The order of standing and comparing gained nothing here once the rest was in. It is kept because, among many machines, some are stalled in every round,
so that a median or a maximum seems to stand when no machine's queue does. The last form acked every write on three seeds of 18 s, and, as built, on both of the story's seeds.

## What was built

- **The queue of the cores is the gateways' own:** a usual get's time, at the median gateway. It is roughly half of the old sum on one shared core, so the targets went from 300, 100, 50 and 25 ms to 200, 70, 35 and 20.
- **A thread's delay counts only while it is 90% busy,** where it was 50%. A neighbour alone makes a thread look half busy, and a thread with idle time drains its queue between stalls.
- **Hubs tell each other of every shard and stripe replica,** in the message that stripes already use, which hubs of 0.3.0 ignore. A shard is judged by its best copy, and a stripe by its median replica in its median region.
  One shard that is slow everywhere still holds writers back. With one shard to a store nothing more is sent.

| a burst of three times the capacity on one shared core; the limit is 70% | the worst 3 s, by seed |
|---|---|
| the sum, with the old targets | 71, 74, 72% |
| no sum, with the old targets | 67, 67, 71% |
| targets of 150, 50, 25 and 12 ms | 72, 72, 74, 74% |
| **200, 70, 35 and 20** | 73, 71, 72, 71, 73% |
| 200, 80, 40 and 20 | 72, 71, 71, 70, 73% |
| 250, 90, 45 and 20 | 67, 71, 71, 70, 74% |

The lowest targets would leave writes little room on a noisy machine that is also full. `one_shared_core_keeps_up_with_its_capacity` offers all of the capacity, and has no margin:
it passes on four seeds of five with the chosen targets, and on three of five with each higher set.

## Wrong guesses

- **The shortest queue among a shard's copies.** That is biased low, so a burst built a longer queue, and recovery missed its limit on four seeds of six. The chosen copy's own queue missed it on none.
- **Choosing a copy by its standing queue.** One that is just back from a pause has none yet, so it looked the best. Its catching up was then taken for overload, and 14 writes were refused. Copies are chosen by their queues as they are.
- **That wrapped retry hints made `and_after_one_of_seven_seconds` miss its limit,** which it had begun to do before these changes. Moving the wrap changed nothing. The late callers were refused commits, which were told to wait three times
  as long as their queue took, and came back 4 s later. Now only bookings are counted at a third of the rate. That story still misses on two of eight other seeds, by a slower drain whose cause is not known.

## Not changed

A gateway limits its writes in flight whenever its thread is 90% busy for one round, which a neighbour can cause. The target of bulk changes on a region's link is 50 ms, which a noisy fleet passes with no load,
so they get only their least rate there. Floods on shared cores were checked in the simulator, and not on processes.
