# Kafka: where a connector starts, and how it learns of its brokers

## The start

`meridian.start=now` [skipped writes](bugs/kafka-restart-moves-a-start-from-now.md), because nothing kept "now" until a share's first commit. These options were weighed by reading Connect's interfaces, and only the last was built.

| where to keep it | why not |
|---|---|
| In the tasks' settings | This was the first guess. But Connect asks for new settings whenever the connector starts, and does not show it the old ones. It also deletes them when the connector is stopped. |
| In an offset, before the task is `RUNNING` | Connect saves an offset only with a record, after `start` has returned. |
| In a consumer group, or in Meridian | It needs rights that a connector does not have today, and a reset of the offsets would not clear it. |
| **In the connector's own settings** | The user must give a position. The refusal of `now` names the present one. |

A time would be easier to type than a position, but needs the archive, and can be in doubt.

## The brokers and the topic

Three faults can be seen only from Kafka: [brokers that lose commits](bugs/kafka-leaves-a-transaction-open.md), [too few partitions](bugs/kafka-waits-for-missing-partitions.md), and [compaction](bugs/kafka-gap-keeps-an-erased-entity.md) of a topic that somebody else created. Connect tells a task neither its brokers nor its credentials.

| way | finding |
|---|---|
| Settings of our own for an admin client | If they were optional, the default would stay unsafe. If they were required, every connector would break, would hold Kafka's secrets a second time, and could name another cluster than the one it writes to. |
| A producer's interceptor, or an extension of the worker | The user must configure either, and a connector cannot. |
| **The admin client of the task's store of offsets** | It needs no setting, and always reaches the right cluster. It is behind three private fields. |

Those fields are the same in Connect 4.1.2, 4.2.2, 4.3.2 and 4.4.0, by `javap`; workers of 4.1.2 and 4.2.2 were run, and each refused a real broker of 4.4.0. A worker that lacks them gets a warning and no check, since refusing it would stop every connector at an upgrade of Connect. `test_kafka.py` fails if the tested release lacks them.

Each task sends one small request to each broker, and three more, every ten seconds.
