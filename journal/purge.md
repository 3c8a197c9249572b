# Purging erased values

**The problem.** An [erasure](erasure.md) hides an entity, and leaves its bytes. In a trial with a minute's retention, a value was still in the key-value and index tables and in both logs eight minutes after its removal,
and a resent rejection returned it. After a reshard of all four stores, only the logs' files had it.

| option | why it lost |
|---|---|
| A key for each entity, destroyed at its erasure | It alone reaches old backups. But indexes, conditions, SQL and Parquet readers need plain values, and the keys need a store that can erase. |
| Rewriting objects in place | It needs less IO. But copies would differ meanwhile, seeding could bring values back, and each other store needs a way of its own. A key-value table's compression dictionary keeps pieces of values, so compaction is not enough. |
| **New sets of stores, as in a reshard** | It costs a second copy and a pass over the archive. No store needs to know how to forget, since a new one never gets the values. |

None of the losing options was built.

## The stores

A replay into a purged set turns each row before a marker into a bare removal. The row stays, since a restore works out the used ids and the log's gaps from the rows.

- **Finding the markers.** The first design counted markers in each object, which needed a new version of the archive. The postings already say which row groups have both a removal and the marker's name, so only those are read.
- **The archive goes last.** An index orders its hits by each entity's first searchable value, and a purge changes which that is. A copy of an old index that was rebuilt from a purged archive would differ from its siblings.
  For the same reason a base keeps every marker, and the first values between each two.
- **A donor that has not saved through the purge declines,** since it lacks markers.
- **A new copy may not follow the log until a replay has taken it past the purge.** The design missed this: a young cluster's log is whole, so a new set would have read the values from there.
- **PostgreSQL** drops old versions anyway, so its copies pass to the new set with their rows. They raise their floor to the purge, and give no checkpoint until the old rows have gone.

## Remembered outcomes

The design had a write to `_meridian/purge`, at which certifiers drop the values from remembered rejections. Now every erasure does that, which needs no new entry and no new record.
The price is that a resend has `values_omitted` more often, which every client must already handle. A lookup drops the values at once. The bytes go while the next checkpoint is encoded, so no verdict waits for a pass over the table.
Zeros take their place, because quotas go by length, and certifiers take checkpoints at different moments.

**That weakened promise 8 for transactions that never touched the entity, so it was narrowed for rejections.** A certifier now keeps the keys that have been erased since its last checkpoint, and forgets them once the next has dropped their values.
A rejection loses its values if a conflict names an entity that was erased after it. Any other conflict's value was committed to an entity that still has it in its history. That does not depend on when checkpoints are taken, so all certifiers agree, and no format changes.

- **A decline still loses its values at any erasure.** A transaction can copy a value, and then add to it or test it. Its decline names the field that was written, and shows another entity's value, which was never committed there.
  Our first version narrowed false conditions too, and so would have kept such a value through a purge. A second reader saw that. The simulator did not, since its oracle had been given the same wrong rule.
  To narrow declines, an outcome would have to store which entities its transaction copied from, which changes a format.
- **An outcome loses all of its values or none,** since `values_omitted` is one flag, and clients take it to cover the whole answer.

## The logs

It is not enough to trim past the erasure: a later transaction's pre-read may have the values, and so may a backlog. So once the stores are done, the command notes where every log ends, and each replica waits until it has trimmed past there.
It then starts a new file, recycles no earlier one, and deletes them. The design copied all live records to the new file. A busy log frees its old files within a minute anyway, so only a file with under 1 MiB alive is copied.

## Knowing that it is true

A node's report could have been recorded in the log. But a disk can be put back, and a copy can be set aside as damaged, after the report. So the nodes keep no state:
the command asks until all say, in one round and under one configuration, that they have nothing left. Any folder that is named after a role counts, unless that role is using it.
Only the end is recorded. [Each copy has since been made to say how far it is clean](clean-copies.md).

An entity that is erased again has only its last date in the ledger. Erasing it daily would have put off the purge for ever, so the command also reads the ledger's history.

## What it costs

A cluster that never purges pays one test for each committed write, and one comparison for each answer. That was not measured.

A demo of nine nodes on eight cores, with 140,000 entities, took 20,000 attributes and 540 transactions a second for 130 s. The build was a development one, and the machine was busy with other work.

| run | the purge took | transactions' p99 in ms, east / central / west |
|---|---|---|
| no purge | | 71 / 69 / 112 |
| a purge | 82 s | 181 / 159 / 208 |
| a purge, with readers and subscribers | 112 s | 119 / 109 / 150 |

The medians did not move. In the first purge the new stores took 22 s and the logs the rest, since a log is trimmed only once every store has saved. In the second no subscriber fell out, and the checker's only complaints were of the
writes that were made beside the benchmark, to have something to purge. No purge has been timed at full size.

Each purge uses up as many shard numbers as there are shards, of 65,535 for each store. With 16 shards that allows a purge a day for eleven years.

## What the tests found

The simulator writes values that no other write has, and searches every disk for them after each purge, inside zstd frames too. The test on real processes looks for any twelve letters of a value, since compression cuts it up.
Both first show that the search finds the value before the purge.

With stores that saved twice a second, the simulator missed two planted bugs: every donor had saved through the purge, and every log had been trimmed. Two seeds in five now save seldom.
It also missed them because a key-value copy had dropped the old value again by the end of the purge. So each new copy is also searched while it is built.
