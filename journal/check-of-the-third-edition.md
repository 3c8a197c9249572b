# An independent check of the fixes that came with edition 3

A reader who wrote none of these fixes listed what the manual promises of them, and tested that on real processes. The build was ce514eb6, and the old one was release 0.3.0 (392a65a0).
A few clients sent `global` writes, transactions that competed for slots, reads with bookmarks and reads at a time. Each request's sending and ack were timed, and that record was compared with the cluster afterwards.
A run had between 200 and 5,000 acks. Every node was on one busy machine, so nothing here says how fast anything is.

It found one wrong answer and one misleading piece of advice.

## A quick upgrade lost doubtful times

**How it showed.** Every clock of a 0.3.0 cluster was 8 s ahead for 4 s. That release then refused 13 s of times. The nodes were upgraded as soon as `status` no longer said that times were ahead, as the changelog asked.
One region then answered those times, and missed acked writes, while the other two still refused them.

**Cause.** Release 0.3.0 stores its doubtful spans only in a hub's checkpoint, which it writes every 10 to 60 s. It finds later ones again in the folds that it replays. This build read the checkpoint, and ignored those folds.

**Fix.** A fold that has no mark, and whose time is over 5 s ahead of its date, can only be from 0.3.0. A hub now refuses the times between the two. That also covers a leader of 0.3.0 in the middle of an upgrade.
The test is `times_are_refused_from_the_leap_that_an_unmarked_fold_takes_back`, in `crates/log/tests/doubtful_times.rs`.

**What is left.** The folds show when times stood still. Only the deleted guess reached back to the 4 s in which the clocks were ahead, so a hub with no checkpoint of those answers them by the date that the quorum agreed on.
This release does the same with [any such date](dated-by-a-quorum.md#what-it-gives-up). Bringing the guess back would cost 411 lines for one minute of one upgrade, so the changelog asks for a wait instead. After the checkpoints, all three regions and a restored backup refused exactly what 0.3.0 had.

## Rolling one node of an edition-1 cluster by mistake

The node never becomes ready, and logs that its peers have an older format. The rest go on, and no ack was lost. But the `status` of 0.3.0 says that no node can go back, and advises `upgrade finish`, which then fails. The new `status` blames the node's network.
In fact the node can go back to 0.3.0, before or after that failed command, and `upgrade finish` then works. The changelog now says so.

## What held

| promise | what was done | result |
|---|---|---|
| A cluster serves through an upgrade, and any node can go back until it is finished. | Nine nodes and a copy in PostgreSQL were rolled. While they were mixed, each build made backups into one folder and replaced a node, each region was paused, and three nodes went back. Nodes were killed during and after `upgrade finish`. | Every ack was there once, and no slot had two holders. SQL and a restored backup equalled the cluster. The old binary refused a folder afterwards. |
| A cluster of edition 1 opens whole. | Its nodes were stopped or killed, and all started with the new binary. | No ack was lost, and the backup from before was extended and restored exactly. |
| With right clocks, a time is exact. | There were 250 short pauses of one, two or three nodes, and longer ones of all. Three regions of one node each were cut off, paused, killed, and put 1.9 s apart. | Every entry was dated between its sending and its ack, with no tolerance. No time was refused, and no answer changed later. |
| A minority of wrong clocks costs only the span that needed them. | Each region in turn was 30 s or 400 days wrong. One was then needed for a quorum, twice. | Only those two spans were refused. The answers were the same after a restore, a reshard and a seeding. `restore --at-time` refused the spans, and otherwise equalled a read. |
| A retention changes no answer. | It passed over an undated span. | Each time kept its position, or became `too_old`. |
| No copy on S3 that is needed is deleted. | An archive moved away and back while its deletion was held up. A cluster was put back, and another was founded again from the same file, beside an archive with later writes. | The late deletion was fenced. Both archives with later writes were kept, and `status` named them. |
| No row in PostgreSQL that is needed is deleted. | A second cluster, and a second node under either spelling of the URL, asked for a schema in use. Nodes were replaced and removed. | All three were refused. The rows stayed through a replacement, and went with a removal. |
| A resharded region serves as before. | Both builds went through nine patterns of dead hubs, cuts and restarts. | They differed in one, which is described below. |
| An interrupted backup is whole, and goes on. | Six runs to S3 were killed at random puts, while one request in eight was throttled, or lost its answer. | The last finished backup always passed its check. The restored state, times and 300 histories equalled the source's. |

## Limits that were seen

- A leader whose own clock is wrong borrows its peers' date. A read at a time then showed writes up to 23 ms before they were sent, which is within the stated tolerance.
- Until a node is upgraded, its gateway and archive do not know the mark, and answer times in an undated span.
- A resharded key-value store or index that restarts does not answer until most hubs of its region confirm it. With two hubs dead and the other regions away, reads fail where 0.3.0 served its last snapshot.
- When an old copy on S3 has what the log has lost, `status` calls it the node's "old folder", and does not give its address.

## A second reading of the proofs

**The two limits of time** hold as they are stated: no rule gives every run right times and refuses none. The first does not show that nothing more could be refused.
Clocks that leap ahead and come back leave both steps in the log, and 0.3.0 refused the times between them, so answering those is a choice. A quorum is also only four hubs of nine, so "a minority of wrong clocks" must mean that they form no quorum.

**[The clone beside a dead replica](clones-and-suspensions.md)** holds, and promise 19 asked for both of its runs in release 0.3.0 already. No fix was found that closes it.
One narrows it. Overwriting a file in place changes its `ctime`, which no program can set back. A replica could rewrite one file when it takes in a new lock, and keep that file's `ctime` in another.
That leaves only a file system that is rolled back while it is mounted. It would cost a sponsor whenever the folder's owner or mode is set again, as some container hosts do at each start. It was not built.

## A second reading of the changed tests

| test | verdict |
|---|---|
| `test_a_backup_on_s3_copies_only_what_it_lacks_after_a_kill` | It is as strict. It needs four objects, and its larger writes keep them from being joined. The kill and every assertion are the same. It kills no run that joins objects; the check above did. |
| The restored cluster in `test_old_changes.py` | It follows a deliberate change, and adds an assertion that an id with no stamp is refused. |
| The tests of logical subscribers | They are stricter: they compare the subscriber's keys, where the old ones counted published tables. |
| The tests of PostgreSQL's certificates | They follow the new modes. The case of `require` with an unknown authority has moved to `test_postgres_links.py`. |
| `wrong_dates.rs` and `test_misdated_backups.py` | They are stricter with right clocks or few wrong ones, since the oracle now knows the true time. They no longer ask that a quorum's wrong date be refused, which is the choice above. |
| `a_hub_that_was_put_back_attests_no_retention_that_its_log_lacks` | It asks less than the expected failure that it replaces, since the lost configuration still spreads. A test on processes shows that no history is deleted. |
| `a_dead_worker_and_then_a_dead_hub_are_made_good_with_no_operator` | It is as strict: it names exactly the folders that stay. |
| The blackouts beside a joining replica | They keep their seeds and faults, and add four seeds and an assertion. Their operator does more, as `status` now advises. |

The rules for a backup that needs `--vouch`, for a former log that lacks names, and for repeating requests to S3 were read, and no fault was found in them.

## What was not checked

No run had TLS, request ids, a logical subscriber, a real loss of power, or Amazon's own S3. The folders that a returning replica sets aside were only read about, in their code and tests.
The first run of cuts with nine nodes stalled, because the relay between the regions could not keep up and stopped accepting connections. It was repeated with three nodes, so slow links were not tried with three hubs in a region.
