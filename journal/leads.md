# What became of the leads

The independent tests of release 0.4.0 ended with leads: suspicions that they had had no time to try. This page says what became of those that could lose data or answer wrongly.
Three further independent tests tried them on the unchanged binaries, as separate processes on one crowded machine. So no limit of time was judged.

## Reproduced

| lead | bug |
|---|---|
| Requests that had run were told that their id was reused. | [forgotten-request-is-told-it-never-ran](bugs/forgotten-request-is-told-it-never-ran.md) |
| A resend showed a value after its erasure. | [resend-shows-an-erased-value](bugs/resend-shows-an-erased-value.md) |
| A pipelined read lacks `redacted`. | [pipelined-read-hides-a-redaction](bugs/pipelined-read-hides-a-redaction.md) |
| An import removes an empty string. | [csv-of-an-export-removes-empty-strings](bugs/csv-of-an-export-removes-empty-strings.md) |
| An early `as_of_time` reorders a call. | [resent-call-reorders-an-early-as-of](bugs/resent-call-reorders-an-early-as-of.md) |
| An old hub is seeded from a new hub's checkpoint. | [seeded-old-hub-dies-of-a-resend](bugs/seeded-old-hub-dies-of-a-resend.md) |
| Two `set_as_of` for one entity. | [second-mark-lowers-the-first](bugs/second-mark-lowers-the-first.md) |
| A command's own `--id`. | [cli-own-id-says-no-effect](bugs/cli-own-id-says-no-effect.md) |
| Go's `Add` and then `SetAll`. | [go-rebuilds-another-request](bugs/go-rebuilds-another-request.md) |
| Python's `Unknown` for a refusal, and its `other_regions`. | [python-refusal-ends-as-unknown](bugs/python-refusal-ends-as-unknown.md), [python-spells-out-other-regions](bugs/python-spells-out-other-regions.md) |
| A function swallows the error of a read. | [swallowed-read-commits](bugs/swallowed-read-commits.md) |
| The libraries through a destroyed region. | [lost-ack-strands-other-requests](bugs/lost-ack-strands-other-requests.md) |
| The timestamp of a snapshot's record in Kafka. | [kafka-snapshot-is-dated-after-later-writes](bugs/kafka-snapshot-is-dated-after-later-writes.md) |
| A rollback to before an archive's move on S3. | [rollback-finds-its-s3-archive-deleted](bugs/rollback-finds-its-s3-archive-deleted.md) |
| A purge succeeds while PostgreSQL has erased rows. | [purge-passes-over-a-dead-nodes-rows](bugs/purge-passes-over-a-dead-nodes-rows.md) |
| An archive refuses dates that repeat a position. | [undated-entry-stops-purges-for-good](bugs/undated-entry-stops-purges-for-good.md) |
| Reads from a slow S3 kept timing out. | It is only slowness. A read at an old position makes up to three round trips for each entity, one after another. At 50 ms, 100 entities are `refused` at the default timeout. |

Two more were closed by reading, with no run that showed them: [purge-deletes-before-it-compares](bugs/purge-deletes-before-it-compares.md) and [purge-deletes-on-an-old-poll](bugs/purge-deletes-on-an-old-poll.md).

## Tried, and not seen

| lead | what was run |
|---|---|
| A power loss during a purge. | 15 cuts at chosen disk calls in 6 purges, beside 12,349 transactions. |
| A cut during a purge. | 16 cuts of 3 to 70 s in 6 purges of three regions. |
| A purge across restarts. | Three purges, each with 12 kills, wipes or whole restarts. |
| Erasure on a secured cluster with PostgreSQL. | One run, with split entities, marks, a crash of the database and a restore. |
| An archive on S3 through an upgrade. | Two runs on a mock, with 34,145 checked answers. |
| A watch's `values` from the archive. | 887 events that were over five minutes old. |
| A conflict window that is bounded by weight, and a filter that overflows. | 2,302 verdicts beside floods that were sized to pass both limits. No metric confirmed that they did. |
| A retention in a mixed cluster. | One short rolling upgrade. |
| Marks beside a destroyed region or an old disk. | Six runs with about 210 faults. They showed only [an emptied gateway's reordering](bugs/emptied-gateway-reorders-a-call.md) and known bugs. |
| The libraries under shedding, Java's interrupts and Python's forks. | 377,499 refused calls of a flood, 9,336 interrupts and 300 children. Rust's own sessions were not shed. |
| Several Kafka brokers. | 40,097 records through eight failures of brokers and a destroyed region. |
| The prefix `_meridian/` in a Parquet file. | Keys, names and `--prefix` all gave bad rows. |
| `restore --dir` with erasures. | One run. |

## Only read, or not tried

- A gateway's offer could log an erased value after a purge. By reading, no offer is old enough.
- A seeded index is vetted by its first chunk alone. By reading, that matters only for an index that 0.2.0 spoiled.
- An id with no stamp that is told `too_old`, under a name whose other ids all have stamps, may run once that name is forgotten.
- A command may take the cluster file's older configuration.
- A bare list of erasures from a restored cluster, with an older date than the backup's last erasure, may erase what was written after that.
- A gateway says `forbidden` for a wrong host name, and a library takes that for a verdict on its token.
- Without `--prefix`, a ledger of over 1,000 erasures may fill the sample by which an import checks types.
- An id that is six hours old, a run of an hour, PostgreSQL in a mixed cluster, an index whose marks outgrow memory, and a real S3 service.
