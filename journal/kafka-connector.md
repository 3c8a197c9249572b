# Kafka: a Connect source on the Java client

## The problem

Freight back ends read Kafka, and there was no way into it. A bridge must neither lose nor repeat a write when it, Kafka or Meridian fails.

## The options

The first three were tried as prototypes before this was built.

| way | finding |
|---|---|
| Gateways speak Kafka's protocol | It worked, but a Java consumer that was told its offset was gone jumped past 200 writes with no exception. Offsets made from positions make lag meaningless, and groups need a coordinator with state. |
| A command, with `rdkafka` | It adds a C library and OpenSSL, and we would write the fencing, the offsets and the failover. (`rskafka` has no transactions.) |
| **A Kafka Connect source** | Connect commits each offset in the same transaction as its records, and fences old tasks. No node or format changes. |

## Decisions inside it

- **Only an event's last record moves the offset past it.** If every record did, a worker whose transactions had been turned off could skip the rest of an entry. A task cannot tell that they are off.
  The price is that a transform which drops that last record can cause repeats after a restart. Repeats were preferred to a loss, and [such transforms are now refused](bugs/kafka-repeats-after-a-transform.md).
- **Lag needs a sample of the log's position.** An entry has a time, but `progress` has none, and its arrival proves nothing: it may have waited in a socket, or come from a watch that is far behind.
  So an idle share reads the present position, and counts as complete at that moment once its watch has passed it. That costs one small read a second for each idle share.
- **A gap goes to every partition,** so a task must be told how many there are. It then chooses partitions itself, by Kafka's hash.
  The count was at first needed only for gaps, and could be changed. But a user would give it on the day of a gap, and one that was too small then moved entities to other partitions, and left their old partitions untold.
  It is now always needed, and saved with the offsets. A count that is too large makes the producer wait, since a task cannot ask Kafka for the true one.
  `producer.override.max.block.ms` turns that wait into a clear failure, but it also limits a commit's wait for brokers, so the guide does not set it. The lag's warning names this cause instead. It has its own thread, since a task that waits for Kafka is not polled. (A task [can ask now](kafka-start-and-checks.md), and fails.)
- **States come from the watch's `values`.** The connector used to read entities and apply later writes itself, on a second thread for each share. With `as_of` that cannot be right, since a read does not show the marks of removed attributes.
  The gateway refuses an entry whose entities together pass 16 MiB, which would stop a task for good. So the task then takes that one entry from a watch with `marks`, and reads its entities one by one.

## One task's rate

`time_kafka.py meridian changes 40`, and the same with `state`. The load is a tenth of the peak's updates and transactions, with none of its reads: 149,631 attributes and 3,742 commits a second, which make about 40,000 records a second.
The updates go 20 to a call, over 420,000 shipments, so the busiest shipment is busier than at the real peak. One task follows all 16 shares. The rate is that of a second connector, which catches up afterwards on 1.6 million records; it includes the task's start.

**The machine was shared.** One Meridian node, the generator, the broker and the worker had eight cores between them, at a high priority, while the machine's 32 had a load of 100 to 220. Folders were in memory, and Kafka had one replica.
Trust the processor time more than the rest. Each row is one run, and all but the third and the last are from before polls were paced. Only the last is on Kafka 4.2.2, and the rest are on 4.4.0.

| records | lag in seconds: median, most, last | records a second, catching up | µs of the worker for a record |
|---|---|---|---|
| changes | 0.1, 1.8, 0.1 | 67,800 | 38 |
| changes | 2.6, 6.5, 0.2 | 71,000 | 34 |
| changes, with at most ten polls a second, as now | 0.5, 7.3, 0.2 | 77,900 | 31 |
| states, by reads alone | 19.5, 38.3, 38.3 | 20,400 | 66 |
| states, by one read and then the writes | 12.6, 15.7, 15.7 | 41,000 | 83 |
| the same | 7.4, 9.2, 7.3 | 50,100 | 68 |
| **states, from the watch's `values`, as now** | 11.9, 19.4, 19.4 | 51,000 | 42 |

**With changes, one task keeps up with a tenth of the peak,** with under two cores for its worker. With states it was at its limit here: it fell behind, and did not make that up within the run. `values` took about 40% less of the worker's time, but did not shorten the lag. More tasks on more cores were not measured.
[The Java client's entry](java-client.md#each-call-beside-gos) has each call's time beside Go's.

### What limited states

The same script ran on eight cores that nothing else was given, though the machine's other 24 were overloaded. The node was a build of the `dev` profile, which is optimised.

**Most of the lag had been a lack of cores.** With no change, and with the worker's stacks being sampled, it was 1.1 s at the median, 7.0 s at most and 0.2 s at the end. The node, the generator, the broker and the worker need about six cores at this load.

The stacks showed what limits a task that is behind. Its shares' threads waited for room in the handoff, and its own thread spent three quarters of its time in `commitTransaction`, waiting for the producer. The producer sends each partition one batch in a request, and Kafka's default of 16 KB holds only a few dozen states.
A connector cannot set its producer's options, so the guide's example does. These connectors caught up in turn on the same 1.0 or 1.2 million records:

| `batch.size` | thousands of states a second, in each run | µs of the broker for a record |
|---|---|---|
| 16 KB | 74, 70, 39, 41, 68 | 4.7 to 11.8 |
| **256 KB** | 120, 60, 17, 84, 80 | 2.7 to 3.7, and 9.9 in the slowest |
| 1 MB, with `linger.ms` of 20 | 104 | 2.8 |
| 256 KB, with LZ4 | 106 | 2.9 |

The rates vary more than they differ, and the run of 17 was not explained. Trust the broker's time more. With 256 KB:

| records | lag in seconds: median, most, last | records a second, catching up | µs of the worker for a record |
|---|---|---|---|
| states, for 30 s | 0.2, 2.6, 0.3 | | |
| states, for 25 s | 0.3, 3.6, 0.3 | | |
| states, for 60 s | 0.2, 2.4, 0.2 | 88,100 | 29 |
| changes, for 40 s, in which the node acked only 80% of the load | 0.8, 5.8, 1.7 | 152,700 | 21 |

**So one task keeps up with states too.** The next limit is processor time: a state costs the worker 25 µs, and the node as much again, partly since it renders a large page twice, to charge for it first.
Not measured: a connector that has been stopped for longer than the key-value store keeps its snapshots, whose states then come from the archive, 64 entities at a time.

### The wrong guess about states

The first version applied no write itself. One read served a run of entries in which no entity was written twice, at the run's last position. The guess was that runs would be long.
But a busy entity ends a run at each of its writes, so its share made a read for nearly every one, in turn, and fell behind almost as fast as time passed. [The patch](kafka-state-by-reads-alone.patch) has that version, and applies to commit 4baae244.
In the second version, which is that commit's, a run had up to 1,000 entities. They were read at its first position, and its writes were applied to them. The gateway now does the same for `values`.

## What the tests catch

`test_kafka_faults.py` compares each entity's records with a watch, in a topic of changes and a topic of states. It goes through a snapshot that is interrupted by killing both workers, a killed worker, a frozen worker, a killed broker, a reshard, and a cut with a backlog.
Two runs committed 17,044 and 18,376 changes, and a `read_uncommitted` consumer saw 413 and 313 more, from aborted transactions.

One run stalled, since [Kafka 4.4.0 left a transaction open](bugs/kafka-leaves-a-transaction-open.md). The tests now use 4.2.2.

Two faults were planted, and each failed it: an offset that stayed one entry behind, which repeated a write; and a resumption three positions late, which skipped one.

Some things were tried once by hand, on real processes. A token that expired failed its task within two seconds, and after a new token and a restart all 21 writes were in the topic once.
A connector of states was stopped for 7,120 writes with random `as_of`s, and then gave the states that the script had worked out. An entity of over 16 MiB failed its task, which named it.

The test restarts a task that Connect has failed, as a user must. In each of two runs whose logs were read, two tasks failed, both on one worker and with Connect's message for a transaction that had expired or been fenced.

The first attempt at a test of gaps used a restored backup, and met `invalid` instead: a restored cluster refuses all of its source's bookmarks. The test now clears the bookmark where it needs a gap.
The first attempt at timing met a real gap, since the connector had started before the benchmark's `/v1/import`. The task failed and said why.
