# Kafka 4.3 and 4.4 can leave a committed transaction open, and then lose it

## What was seen

`test_kafka_faults.py` failed in one of seven runs on Kafka 4.4.0. After the killed broker came back, no task finished starting, and Connect could not read its offsets.

One task's transaction was at `PrepareCommit` when the broker was killed. After the restart the coordinator wrote `CompleteCommit`, but **none of the transaction's three partitions got its marker.**
So the transaction stayed open in them, and every `read_committed` reader stopped there, including the reader of offsets that each task starts with.

## The cause

It is [KAFKA-20734](https://github.com/apache/kafka/pull/22680). The coordinator skips the marker of a partition for which `getPartitionLeaderEndpoint` gives nothing, since that used to mean that it had been deleted.
That method was rewritten for 4.3, and now also gives nothing for a partition that has no leader at the moment. The bytecode of 4.3.2 and 4.4.0 has this fault, and that of 4.1.2 and 4.2.2 does not.

The failed run's metadata log agrees. The restarted controller fenced the broker's old registration, and every partition had no leader for 395 ms. The lost commit was completed 53 ms into that time.
Another, which was completed after it, got its markers.

The first guess was that only a lone broker that is also the controller could meet this. That was wrong. The following steps meet it with two brokers, no race, and none of our code:

1. Put the transaction log on broker 1, and a topic of one replica on broker 2.
2. Send "first" in a transaction. Kill broker 2, wait until the partition has no leader, and commit. The commit succeeds.
3. Start broker 2. With the same transactional id, send "second" and abort, and then send "third" and commit.

| Kafka, one run each | a `read_committed` consumer gets, once broker 2 is back | and at the end |
|---|---|---|
| 4.4.0 | nothing | "third" |
| 4.2.2 | "first" | "first", "third" |

So **the fault can also lose committed records without a word,** since the producer's next marker ends the open transaction too. More replicas should make it rarer, but any partition that loses all of its in-sync replicas has no leader.

## What was changed

The connector cannot avoid it, because Kafka reports the commit as done. The connector is now built and tested against Kafka 4.2.2, and the guide names the brokers that have the fault.
The test keeps its deployment, its faults and its assertions. Three brokers on 4.4.0 would only have hidden the fault from it.

A task also polls at most ten times a second, where one with a trickle of writes used to commit about once in 20 ms.

## Refusing those brokers

A task now [asks every broker](../kafka-start-and-checks.md) for the newest `metadata.version` that it supports, before its first record and every ten seconds. That is 29 in Kafka 4.2.2, 30 in 4.3.2 and 33 in 4.4.0. The task fails at 30 to 33, so no connector starts on such a cluster, and a running one stops.
Kafka's protocol does not tell a patch release, so a fixed 4.4 is refused too, unless `meridian.brokers.fixed` is set. `test_kafka_brokers.py` shows all three, with a second broker that gives the answer of 4.3.

## What is left, and why a refusal cannot end it

A broker may be upgraded between a check and a commit. Checking before every commit would shorten that time, but not end it: the markers are written after the commit has been answered, by whichever broker is then the coordinator.
In the run that first showed the fault, a restarted broker finished a transaction that its predecessor had prepared. If that restart is the upgrade, every check came before the faulty broker existed, and the connector takes no part in what follows.

So transactions from about ten seconds around such an upgrade are still at risk, and any that was waiting for Kafka. `test_a_transaction_that_is_under_way_is_not_committed` is expected to fail: it shows a commit after the faulty broker has been noticed, and not the loss itself, which needs the real release.
Connect 4.1 cannot choose which broker it asks, so it may notice one faulty broker among many later.

Raise `kafka.version` once a release has the fix, and name that release in the guide. If 4.5 lacks the fix, raise `LAST_FAULTY_LEVEL`.
