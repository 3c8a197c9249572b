# Every entry has a time

## The problem
Nothing in the log said when anything happened: log time is a sum of intervals, with no date. So nobody could ask what an entity was on Tuesday,
and a backup could never be restored to a moment. Whatever is merged without a time never gets one, so this came before backups.

## Where the time comes from
The merger's leader puts a date in each fold, which [a quorum of hubs](../crates/log/src/calendar.rs) has reached. An entry's time is the latest of those so far.

| option | why, or why not |
|---|---|
| The gateway's clock, as the write arrives | Times would fall as positions rise, so a time would name no position; and one wrong clock would be believed. |
| The running maximum, taken by each certifier | It needs state that a certifier must rebuild after a restart or a rebase, from a record that may be an empty one. |
| **The running maximum, taken by the leader** | A leader already goes on from the last fold. Verdict batches, commit batches and feeds only copy the field. An old fold has none, so its batches keep their bytes. |

If the clocks of a quorum were once far ahead, times stand still until the true date reaches them. In a cluster of one node, that is one clock.

## Wrong dates
*Superseded by [dated-by-a-quorum](dated-by-a-quorum.md), which deleted this rule.*

A date that leaps ahead cannot be told from an outage, or from a suspended machine. Only its going back shows that it was wrong, and by then entries may have its time.
Only the last option was built.

| option | why, or why not |
|---|---|
| Let the date rise no faster than log time, or believe a leap only after a while | After every real outage, Monday's writes would be dated Friday. That trades a rare fault for a common one. |
| Let times go back | Histories would not be in order of time, and an answered time could come to name another position. |
| Refuse a time by the gateway's own clock | It lapses once the date has caught up, and the misdated span is then answered wrongly. |
| Mark a standing time in its last digits, so that the archive's marks carry it | It needs no format, and survives a restore. But it does not say where the doubt begins, and is lost if nothing is written meanwhile. |
| **Derive the doubtful spans from the folds** | Each fold already had both the hubs' date and the running maximum. No fold changes, and every hub finds the same spans. |

The rule must tell which of two dates was wrong, since a clock that boots in 1970 must not put all history in doubt.
A date that goes back into a leap, or [by about its length](bugs/lasting-fast-date-is-not-doubted.md), takes that leap back. One that catches up in a leap of about its lag was slow, and only the time that it skipped is given up. One that runs on until it has caught up was right.
An outage [looks like such a leap](bugs/outage-forgets-misdated-times.md), so if the two dates were within ten minutes, both spans are given up.

An error of under 5 s is not noticed. Nor can anything notice a clock that is wrong and never contradicted: entries' times are then off by its error.

## Turning a time into a position

| option | why, or why not |
|---|---|
| Search the `time` column | Objects are sorted by entity, so it reads a whole object, in every shard. It finds the last *write*, and misses the positions of rejections, so a search could be sent to a position that the index has dropped. |
| Sample, as the stores' horizons do | It is not exact, and copies would differ. |
| Keep the marks inside each object | A shard with no writes makes no object, while the log moves on. Copies cut objects at different positions. |
| **A mark for each fold, in files of their own, in every shard** | One shard answers, from one file. A mark is two varints, 3 to 6 bytes. |

A file for each save would make the manifest grow by 1.5 million names a year. So a save takes in the newest files that are at most twice its size, up to a million marks.
In a test of 200 saves that leaves at most 12 files. By arithmetic, a log that folds every 3 ms fills 10,000 files a year.

An answer is final only once a fold has a *later* time, since the next fold may share the last one's. The gateway waits for that, by the barrier that `latest` uses,
and asks the archive at its own head. Having the store say "not yet" was dropped unbuilt: a gateway takes that for a slow copy, and asks the other regions.
The price is that `at_time` needs an archive that is current, even for an old time.

## What the archive's new columns cost
50,000 writes of six random attributes of 24 hexadecimal digits, from 1,000 clients with random names of the same length, in bytes for each write:

| entity, position, removed, changes | time | origin | id |
|---|---|---|---|
| 85.4 | 3.5 | 0.1 | 11.3 |

The id is most of it, since rows are sorted by entity and so neighbours seldom share a client. The time that it takes to write or read them has not been measured.

An entry from before the upgrade gets no origin or id in the archive, even when its feed has them. One copy may have saved it without, and copies must give the same answers and checksums.

## Checks
The simulator's clients ask at an entry's time, a microsecond before it, and past the head. Its oracle works out each fold's time by itself, and catches both planted bugs:
a time that goes back, and an answer before the log has passed its time. `wrong_dates.rs` puts each region a year ahead and back to 1970, and then sets every clock back.
`verify` does not compare times. The benchmark's checker and the audit do not record them.
