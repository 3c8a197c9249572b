# A killed Kafka broker can leave a committed transaction open

## What was seen

`test_kafka_faults.py` failed once in the first six runs that killed the broker. After the broker came back, no task finished starting, and Connect could not read its offsets.

The broker's files show why. It was Kafka 4.4.0, as one process that is broker and controller, with one replica of everything.
One task's transaction was at `PrepareCommit` when the broker was killed. After the restart the coordinator wrote `CompleteCommit`, but **none of the transaction's three partitions got its marker.**
So the transaction stayed open in them, and every `read_committed` reader stopped there, including the reader of offsets that each task starts with. None of the connector's code was running.

The cause inside Kafka is not known. The transaction was completed as soon as the coordinator loaded it, about two seconds before another in the same state, which did get its markers. A cluster with several brokers was not tried.

## What was changed

The files also showed that a task with a trickle of writes committed as often as it could, about once in 20 ms, so that a kill often met a commit. A task now polls at most ten times a second.
That spares the broker, and should make this rarer. It does not remove it, and its effect on the odds was not measured. The test is unchanged, and can still fail in this way.
