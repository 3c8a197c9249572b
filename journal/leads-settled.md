# Leads and caveats that were followed

Each of these could have lost data, given a wrong answer or stopped progress. [Others are still open](open-leads.md).

## From the first reports on 0.2.0

Only those that could lose data or give a wrong answer. "By reading" means that nothing was run.

| lead | verdict | evidence |
|---|---|---|
| Two settles of one Python request share their doubt. | Reproduced, and fixed. | [two-settles-erase-a-doubt](bugs/two-settles-erase-a-doubt.md) |
| The calendar keeps a dead region's date. | Reproduced, and fixed. | [dead-region-seconds-a-wrong-date](bugs/dead-region-seconds-a-wrong-date.md) |
| A full or held store stays ready behind the log. | Reproduced, and fixed. | [stopped-copy-stays-ready](bugs/stopped-copy-stays-ready.md) |
| One amendment skips an edition's barrier; the leader checks less than its voters. | The first was reproduced. Both are fixed. | [amendment-skips-an-editions-barrier](bugs/amendment-skips-an-editions-barrier.md) |
| `verify` blames the sound one of two copies. | Reproduced, and fixed. | [verify-blames-the-sound-copy](bugs/verify-blames-the-sound-copy.md) |
| Two restores at once interleave. | Reproduced, and fixed. | [two-restores-interleave](bugs/two-restores-interleave.md) |
| An empty backup is outrun in silence. | Reproduced, and fixed. | [outrun-empty-backup-says-nothing](bugs/outrun-empty-backup-says-nothing.md) |
| A reshard brings history back; a trim lowers its floor. | The first was reproduced. Both are fixed. | [reshard-brings-history-back](bugs/reshard-brings-history-back.md) |
| Fresh stamps are too old after a restart. | Reproduced. | [stamps-are-stale-after-a-restart](bugs/stamps-are-stale-after-a-restart.md) |
| A message from a lost branch comes late. | Reproduced, and fixed. | [late-lost-branch-displaces-new-acks](bugs/late-lost-branch-displaces-new-acks.md) |
| An emptied node serves by a stale configuration, or is ready while a replica drains. | Reproduced, and fixed. | [ready-before-it-knows-its-roles](bugs/ready-before-it-knows-its-roles.md), [paused-gateway-searches-old-index](bugs/paused-gateway-searches-old-index.md) |
| `restore` ignores the edition. | Reproduced, and fixed. | [restore-ignores-editions](bugs/restore-ignores-editions.md) |
| An import resumes in a cluster that has gone back. | Reproduced, and fixed. | [import-restarts-after-restore](bugs/import-restarts-after-restore.md) |
| `--ignore` misses a mixed attribute of an export. | Reproduced, and fixed. | [ignore-keeps-part-of-a-mixed-attribute](bugs/ignore-keeps-part-of-a-mixed-attribute.md) |
| `init` or `node add` puts a shard's copies in one zone. | Reproduced for `node add`, and fixed. `status` names such shards. | [node-add-gathers-copies-in-one-zone](bugs/node-add-gathers-copies-in-one-zone.md) |
| A reused id gets `unknown`. | Reproduced. | [reused-id-gets-unknown](bugs/reused-id-gets-unknown.md) |
| A read over an hour old meets a dropped tombstone. | Reproduced: `expired`, and no wrong commit. | [old-read-of-a-removed-value-expires](bugs/old-read-of-a-removed-value-expires.md) |
| Verdicts beside a window that is bounded by weight, through kills and rebuilds. | Held, in 11,727 verdicts. No rebase of a hub was seen. | An independent test, on real processes. |
| Screens that trimmed early, and then a blackout. | Held, in ten blackouts and 15,639 verdicts. The trimming was inferred from folders' sizes. | The same. |
| Searches in transactions, through restored and rebuilt regions and moved hubs. | Held, in 10,312 verdicts. | The same. |
| Tokens with prefixes in `from` writes; reads over gRPC. | Held, in 4,559 verdicts. | The same. |
| Reads and searches over an hour old, after reshards and seedings. | Held, in 1,655 such verdicts. | The same. |
| A JSON array, pandas' default JSON, a repeated key of a map or an object, two unnamed columns, a bad row's say in the types. | Each gets a message now. | Run on the command line. |
| A two-level Parquet list. | It imports as one list. | `a_two_level_parquet_list_is_one_list` |
| A 32-bit 12.3 becomes 12.300000190734863. | Ruled out: that is its exact value. | Run on the command line. |
| `find_in_stream` asks the wrong region behind a proxy that drops `meridian-region`. | Ruled out. A region calls an id too old only once the batch that ruled it out is merged. Another write of the call may be acked and unmerged, but the `latest` read has the client's bookmark, so any region waits for it. Go was only read. | `test_no_region_rules_out_a_write_that_another_has_acked`, in `testing/interop/test_settling.py` |
| A move compares its new copy with itself, or with a silent one. | Ruled out, by reading. That comparison is only about lag. The new copy must also be refilled, which is what protects the data. | `has_joined`, in `crates/steward/src/moves.rs` |
| A copy of a node's folder takes the original's archive on S3. | No wrong answer: when it was seen, the original stopped as diverged. | |
| `ωδη` does not find `ᾠδή`, nor `oahu` `ʻOahu`. | Ruled out. Unicode folds the subscript to an iota, and counts the ʻokina as a letter. | |
| `jsonb` shows `1e+16` as `10000000000000000`, and `-0.0` as `0.0`. | Ruled out: they are equal numbers. | |
| A resend has a newer stamp, after a rebuild. | A limit. | [The proof](limits-of-a-rollback.md#a-caller-changes-the-stamp-of-a-resend) |

## The caveats in the documents of 0.2.0

| | caveat | today |
|---|---|---|
| 1 | A resumed import overwrites newer values. | Fixed: [resumed-import-overwrites](bugs/resumed-import-overwrites.md). |
| 2 | A proxy's retry runs a request twice. | Fixed: [proxy-retry-runs-twice](bugs/proxy-retry-runs-twice.md). |
| 3 | Two old or empty disks in a group. | A limit. The group waits, and a rebuild keeps every `global` ack. |
| 4 | A machine is resumed from its memory. | A limit, if its clocks show no sign. |
| 5 | An undeclared restore forks the log. | Fixed for a flag that was left in: [moved-vouches-for-a-backup](bugs/moved-vouches-for-a-backup.md). A region is compared with the others, flag or no flag. [One case](bugs/restored-region-forks-log.md) still needs it. |
| 6 | `vouch` and clones lose acks. | A true word is fixed: [true-vouch-then-old-disk](bugs/true-vouch-then-old-disk.md). A false one is a limit. For clones, see [clone-beside-a-dead-replica](bugs/clone-beside-a-dead-replica.md). |
| 7 | A shard with no copy is not rebuilt. | Fixed for the stream: [lost-stream-is-not-rebuilt](bugs/lost-stream-is-not-rebuilt.md). An archive's last copy is a limit. |
| 8 | After a restore, resends run again and lost positions answer. | See [resend-runs-again-after-restore](bugs/resend-runs-again-after-restore.md) and [lost-position-answers-again](bugs/lost-position-answers-again.md). Wrong dates are [a limit](limits-of-a-rollback.md). |
| 9 | An unknown outcome ages out; a call with no id or bookmark. | As promises 4, 8 and 9 say. The archive's `id` column outlasts the stream. |
| 10 | A read on the client is outside the transaction. | Still so, and documented. The transaction claims nothing about a read that it did not make. |
| 11 | A narrow token's search misses entities. | Fixed: [narrow-token-exceeds-capacity](bugs/narrow-token-exceeds-capacity.md). |
| 12 | A pending value may never commit. | As promise 3 says: it is listed apart, and only to a caller who asks. |
| 13 | `import` changes `1.10`, rounds numbers and cuts `INT96`. | `INT96` is fixed: [imported-timestamps-sort-wrongly](bugs/imported-timestamps-sort-wrongly.md). `1.10` and a JSON float are equal numbers, and `--text` keeps the former's spelling. |
| 14 | A CJK search hits text that has the pairs but not the phrase. | Still so. It is how the API defines such a search, in every store. |
| 15 | A glob of the archive's files shows duplicates. | Still so. The documented view goes by the manifest, and has none. |
| 16 | An attribute listed with spaces is unprotected. | Still so in a cluster founded before 0.2.0, whose verdicts cannot change. It warns at each start. |
| 17 | An unmerged `regional` ack is lost. | A limit. That ack is opt-in. |
| 18 | SQL shows lost writes, mixed branches or missing rows. | The mixing is fixed: [sql-mixes-two-branches](bugs/sql-mixes-two-branches.md). The others are limits. |
| 19 | A fast clock deletes history. | Fixed: [clock-deletes-history](bugs/clock-deletes-history.md). |
| 20 | A backup misses that the cluster was put back. | Fixed: [backup-misses-a-rollback](bugs/backup-misses-a-rollback.md). |
| 21 | One bucket makes three copies one. | Still so, and documented. Losing that bucket destroys every copy, which is a limit. |

## Where those documents contradicted each other

| | about | resolved by |
|---|---|---|
| 1 | acks | The text. The default ack has no exception; `regional` is opt-in. |
| 2 | old disks | The text. The promises hold under the fault model, which gives the number. |
| 3 | restarts | The text. The fault model and the README name the wait. |
| 4 | waiting for a store | The text. The runbook says when writers are slowed. |
| 5 | clocks | The system: no clock deletes history. What is left is in the known issues. |
| 6 | at most once | The system, for proxies and restores. |
| 7 | skipped positions | The system: a restore keeps the gaps. |
| 8 | the stream forgets | The text. Promise 27 says so. |
| 9 | Go's errors | The text. |
| 10 | old scans | The text. The archive answers them. |
| 11 | disks' snapshots | The text. They are survived, and a rebuild is better. |
| 12 | rolling | The text. Machines are replaced one at a time; a restart keeps its disk. |
| 13 | the cluster file | The system: `node add --postgres`. |
| 14 | hot attributes | The text. The runbook names chains. |
| 15 | promises 19, 21 and 23 | The promises stand, and each miss is a known issue. |
| 16 | smaller things | The text. |

## From independent tests of the fixes

| lead | verdict | evidence |
|---|---|---|
| `start --join` with a damaged `configuration` may stay on an old one. | It does only while it waits for an operator, as any stale node may. | The hubs' nodes dial it, and [hand over theirs](../crates/server/src/transport/introduction.rs). On real processes, with every node that it had known replaced, it had the latest after 11 s. It [waits](bugs/later-configuration-spreads.md#two-such-hubs) while one of those is dead and not removed, or runs with an old disk; `status` says which. |
| A backup whose last run fell while the date was ahead records no doubt. | Reproduced and fixed. | [backup-believes-a-fast-date](bugs/backup-believes-a-fast-date.md) |
| A run that is killed inside a trimmed base spoils an empty backup. | Reproduced and fixed. | [killed-run-spoils-an-empty-backup](bugs/killed-run-spoils-an-empty-backup.md) |
| A damaged stream's old folder is released after a replay, though it may hold older events | Ruled out | A folder that is set aside is never served again, and the archive has every change that it held, but for what a retention has deleted from both (`crates/stores/src/archive/replay.rs`). |
| A busy sibling's refusal can start a stream's replay | It can, and no answer is wrong | The sibling keeps its older events, and a gateway asks the other copies before it says `too_old` (`may_be_kept`, in `crates/roles/src/gateway/queries.rs`). |
| Gateways are placed by the count of names | Reproduced and fixed | [moved-gateway-lacks-balancer-name](bugs/moved-gateway-lacks-balancer-name.md) |
| `index add` had not ended beside a cut, nor a reshard beside a hung disk | Reproduced with a cut, and fixed | [cut-off-node-holds-up-an-index](bugs/cut-off-node-holds-up-an-index.md) |
| A role's folder that cannot be renamed makes `node remove` wait in silence | Reproduced and fixed | [immovable-folder-holds-up-a-removal](bugs/immovable-folder-holds-up-a-removal.md) |
| A spare that is given a share gets no gateway | Reproduced and fixed | [filled-spare-has-no-gateway](bugs/filled-spare-has-no-gateway.md) |
| The drill: `node replace` said that its replacement "already has a hub" | The refusal is right, and now says why | The paused node's repair had taken the newcomer. `a_replacement_that_a_repair_has_taken_is_refused_with_the_dead_nodes_name`, in `crates/steward/src/tests.rs`. |
| The drill: "r1/archive/5.0 did not save" names neither S3 nor a node | Fixed | The message names both (`crates/admin/src/backup.rs`). |
| The drill: a reshard took 75 s beside a paused S3 | It must wait, and now says for what | New shards replay the archive, which was on that S3. [commands-wait-without-a-name](bugs/commands-wait-without-a-name.md) |
| `import` skips rows above a header and a blank row. | Reproduced, and fixed. | [rows-above-a-gap-are-skipped](bugs/rows-above-a-gap-are-skipped.md) |
| `import` starts over in a restored cluster with another id. | Reproduced, and fixed. | [import-restarts-after-usual-restore](bugs/import-restarts-after-usual-restore.md) |
| `--read 'e.a,b@P'` checks one attribute. | Reproduced, and fixed. | [star-or-list-checks-nothing](bugs/star-or-list-checks-nothing.md) |
| `write` keeps quotes that `transact` drops. | Reproduced, and fixed. | [write-keeps-a-keys-quotes](bugs/write-keeps-a-keys-quotes.md) |
| A TSV file is split on its header's commas. | Reproduced, and fixed. | [tsv-is-split-on-commas](bugs/tsv-is-split-on-commas.md) |
| A removed PostgreSQL node takes its heir's row. | Reproduced, and fixed. | [removed-node-takes-its-heirs-row](bugs/removed-node-takes-its-heirs-row.md) |
| `node add --postgres` takes another spelling of a URL in use. | Reproduced, and fixed. | [other-spelling-stops-sql](bugs/other-spelling-stops-sql.md) |
| A wrong `in_every_send` is a false "no effect". | Reproduced, and fixed. | [renewed-token-calls-a-commit-invalid](bugs/renewed-token-calls-a-commit-invalid.md) |
| A rebuilt region may forget other names than the original did. | Reproduced, and fixed. | [rebuilt-region-runs-a-too-old-write](bugs/rebuilt-region-runs-a-too-old-write.md) |
| A stall of 36 s after two regions of five restarted. | Not reproduced. | In 40 such restarts of real processes, on a crowded machine, no region went over 1.4 s without a `global` ack. 60 seeds of `two_regions_of_five_restart`, in [`two_regions.rs`](../testing/sim/src/progress/two_regions.rs), also pause nodes; one runs in CI. |
| `reshard` goes ahead beside diverged stores, and deletes them | Reproduced and fixed | [change-deletes-a-diverged-store](bugs/change-deletes-a-diverged-store.md) |
| A stalled drain is put off for the whole of `--repair-after` | Fixed | [stalled-drain-waits-for-days](bugs/stalled-drain-waits-for-days.md) |
| `reshard --abandon` deleted no folder, after every disk had filled while they were being made | Seen with an archive; they have no stamp, and so no data | [abandoned-archive-keeps-a-disk-full](bugs/abandoned-archive-keeps-a-disk-full.md#cost) |
| SQL could show a spooled checkpoint of a lost branch. | Reproduced, and fixed. | [seeded-sql-shows-lost-writes](bugs/seeded-sql-shows-lost-writes.md) |
| A restore may wait for ever if its one staged copy dies while it seeds the others. | Reproduced, and fixed in part. | [half-seeded-archives-strand-a-restore](bugs/half-seeded-archives-strand-a-restore.md) |
| A move does not delete the spool of a copy in PostgreSQL. | Reproduced, and fixed. | [spool-outlasts-its-copy](bugs/spool-outlasts-its-copy.md) |
| A spooled feed of a lost branch may have a sound shard marked as disputed. | Reproduced on the store alone, and fixed. | [spooled-feed-disputes-a-sound-shard](bugs/spooled-feed-disputes-a-sound-shard.md) |
| `node add --postgres` asks the operator's `localhost`. | Confirmed by reading, and fixed. | [other-spelling-stops-sql](bugs/other-spelling-stops-sql.md#another-machines-localhost) |
| `import` takes `a,NA,` above a gap for a title. | Reproduced, and fixed. | [row-with-a-placeholder-is-skipped](bugs/row-with-a-placeholder-is-skipped.md) |
| `--encoding` garbles a UTF-8 file at a tie. | Reproduced, and fixed. | [encoding-garbles-at-a-tie](bugs/encoding-garbles-at-a-tie.md) |
| A tail of NULs or a Ctrl-Z stays in the last cell. | Reproduced, and fixed. | [file-tail-stays-in-a-cell](bugs/file-tail-stays-in-a-cell.md) |
| `Int128` becomes bytes, and `bool8` an integer. | Reproduced, and fixed. | [arrow-types-lose-their-meaning](bugs/arrow-types-lose-their-meaning.md) |
| `--if 'e. holder=null'` checks another attribute. | Reproduced, and fixed. | [space-after-a-dot-checks-nothing](bugs/space-after-a-dot-checks-nothing.md) |
| `find_in_stream` is denied for a transaction with only `from` writes. | Reproduced, and fixed. | [from-writes-never-settle](bugs/from-writes-never-settle.md) |
| A killed `init --found` stays at edition 1. | Reproduced, and fixed. | [killed-founding-stays-at-edition-1](bugs/killed-founding-stays-at-edition-1.md) |
| A dispute's marker is not synced, a failure to write it is silent, and one lagging replica can cause it. | Fixed. | [change-deletes-a-diverged-store](bugs/change-deletes-a-diverged-store.md#the-marker) |
| A store whose node is down until its role has moved is never compared with a log that was put back. | Reproduced, and fixed. | [put-back-deletes-a-moved-store](bugs/put-back-deletes-a-moved-store.md) |
| `reshard` puts both copies of a new shard in one zone. | Reproduced, and fixed. | [reshard-gives-up-a-zone](bugs/reshard-gives-up-a-zone.md) |
| With `replicas = 1`, a node that was put back believes a hub from a lost change at once. | Ruled out. | No change places a hub there, so none that is lost can have: `a_regions_only_hub_never_moves`, in [`tests.rs`](../crates/model/src/cluster/change/tests.rs). |
| Each retry of a store's move takes one of 256 numbers, and the move then waits in silence. | Reproduced, and fixed. | [retries-use-up-a-shards-numbers](bugs/retries-use-up-a-shards-numbers.md) |
| `status` does not name a node's wait for a retired role to close. | Reproduced, and fixed. | [closing-role-is-not-named](bugs/closing-role-is-not-named.md) |
| An upgraded stream with no copy left is not rebuilt while the archives run 0.2.0. | Ruled out: that release's limit, which no later one can lift. | Its `replay_source` gives a founding stream no archive, so its archives ignore such a stream's requests. Upgrading them ends the wait, as `status` and the runbook now say. |
| `--read 'e.a b@P'`, `--if '!e.a=null'` and `--remove e.a` check or remove nothing. | Reproduced. Two are refused, and the third gets a note. | [space-or-negation-checks-nothing](bugs/space-or-negation-checks-nothing.md) |
| `{"x":1,"x":null}` imports 1. | Reproduced, and fixed. | [repeated-null-member-is-ignored](bugs/repeated-null-member-is-ignored.md) |
| `import` refuses a title or a comment that has a row's cells, above a table of text. | Ruled out, by reading. | Such a line has the form of a row, so the file has two readings, and the message names `--header-line`. See `row_above`, in `crates/transfer/src/import/csv/header.rs`. |
| `import` refuses a table that is partitioned by its key, a cell of two lines among spare columns, and the names `cp932` and `latin-1`. | Left as they are. | Each is refused before anything is written. `--quotes enclose` settles the second, and the standard names are `shift_jis` and `latin1`. Keys from folders' names would be a new feature. |
| A copy in PostgreSQL that is seeded under too much load never leaves its spool. | Reproduced on the replica alone, and open. | [overloaded-seeding-keeps-sql-closed](bugs/overloaded-seeding-keeps-sql-closed.md) |
| Two backups of a trimmed archive restored other histories than their cluster had. | Reproduced, and no bug. Reads were equal, and so was every change that both had. One backup had kept what its cluster had since deleted. In the other only one shard had trimmed, and a restore begins every shard at the furthest trim, with `forgotten`. All before that had passed the retention. | `shards_that_have_trimmed_unevenly_restore_every_change_after_the_later_trim`, in `crates/stores/src/archive/backup/tests.rs` |
| A gateway that restarts beside a hub that has missed the restore runs a resend. | Reproduced, and fixed. | [restarted-gateway-misses-the-restore](bugs/restarted-gateway-misses-the-restore.md) |
| The log's points miss a write that was saved after an election. | Reproduced, and fixed. | [late-saved-write-hides-a-join](bugs/late-saved-write-hides-a-join.md) |
| One passing error drops a backup's `is_verified`. | Reproduced, and fixed. | [passing-error-unverifies-a-backup](bugs/passing-error-unverifies-a-backup.md) |
| `restore` succeeds with no warning while copies of the archive are down. | Reproduced, and fixed. | [restore-omits-silent-copies](bugs/restore-omits-silent-copies.md) |
| An archive that loses its donor before one whole object never stops seeding. | Reproduced, and fixed. | [emptied-archive-never-stops-seeding](bugs/emptied-archive-never-stops-seeding.md) |
| A hub's progress or checkpoint lacks the doubtful times. | Reproduced for progress, and fixed for both. | [progress-lacks-doubtful-times](bugs/progress-lacks-doubtful-times.md) |
| A node that adopts the log's configuration straight after a lost one goes on running the lost set's store. | Reproduced, and fixed. | [lost-set-runs-on](bugs/lost-set-runs-on.md) |
| A stripe replica that moved in a lost branch is deleted. | Reproduced, and fixed in part. | [put-back-deletes-a-moved-replica](bugs/put-back-deletes-a-moved-replica.md) |
| A lost set's archive on S3 stops its node at the next reshard. | Ruled out: it was fixed with the folders. | `test_the_archive_of_a_set_that_the_log_has_lost_is_kept_and_stops_no_later_reshard`, in `testing/interop/test_s3.py` |
| `status` leaves out a stuck copy of a set that is being built. | Reproduced, and fixed. | [stuck-new-shard-is-not-named](bugs/stuck-new-shard-is-not-named.md) |
| `status` advises starting replicas that run, and `restore`'s error omits its position. | Reproduced, and fixed. | [advice-omits-what-is-needed](bugs/advice-omits-what-is-needed.md) |
| A hub copies the log's whole history for each status. | Ruled out, by reading. | It is 16 bytes for each of the merger's leaders that took a write, and 32 for each retired generation: 480 KB after 10,000 of each. The node's agent asks at most 4 times a second, or 20 during a change; each probe, scrape or `status` asks once more. |
| `--read kg=.5@P` is taken. | Ruled out, by reading. It names the attribute `5` of the key `kg=`, as keys in base64 need. With an entity before it, it is refused. | `lone_field`, in `crates/cli/src/calls/syntax.rs` |
