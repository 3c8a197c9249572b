# The last independent check of the promises

A model that wrote none of the code tried what [the check before](check-of-the-promises-in-edition-3.md#not-run) had left out, and then ran one fixed set of runs after the last changes.
Clients recorded what they sent and got while real processes failed, and each record was compared with the log and [the promises](../testing/audit/promise-list.md).

**No answer was wrong, no ack was lost, no request ran twice, no token erased without the right, and no purged value was found.**
One bug was found and is still open: [a replay of generated data fills a disk](bugs/staged-import-fills-the-disk.md) that has room for a second copy. A fix to [the advice of `status`](bugs/status-omits-vouch.md) was withdrawn as unsafe.

Everything ran on one machine whose load was 170 to 500. Runs marked *quiet* had eight cores to themselves. Only they are held to promise 19's bound, and no time here is a benchmark.

## The whole check

The first three parts use [`busy.py` and the audit](../testing/audit/README.md), and the fourth the benchmark. The scripts of the others were written for this check, and are not in the repository.

| part | what it does |
|---|---|
| faults | *Quiet.* About 1,300 Go callers and a driver in each of the four languages, with `as_of`, go through eight scenarios: kills, pauses, empty and old disks, cuts during a merge, slow leaders and a blackout. |
| upgrade | *Quiet.* 392a65a0 is rolled forward and back five times, and `upgrade finish` is interrupted. The Go, Python and Rust libraries of 392a65a0 call beside the same Go callers. |
| audit | *Quiet.* With TLS and tokens, the leaders of the merger and the sequencers fail again and again, and a region is destroyed. |
| noisy fleet | Twelve nodes lose their cores at random. With `as_of` and chains, they meet a sixfold burst, a cut of 25 s and five more faults. |
| erasure | HTTP, gRPC, the command and the four libraries erase while others write. A purge is killed twice, beside a retention of 15 s, three reshards, constant backups, and the loss of nodes, regions, PostgreSQL and S3. |
| tokens | The same on a secured cluster, with no retention and no region lost. Four tokens without the right try to erase or to change the ledger. Two Kafka connectors copy changes and whole states. |
| rebuilds | Plain writes with both acks, answered or not, are resent at random while regions are destroyed and rebuilt three times. |
| newest scans | Every scan has an `as_of`, many are late, and west is cut off for 30 s. |

Both runs used the ordinary debug build, which has assertions. No record that was checked had a breach, or an outcome that was never learned. The first run took 590 s with its build, and the second 760 s.

| part | at 642da776 | at 3338a490 |
|---|---|---|
| faults | 679,741 calls, of which 36,321 were unknown at first; 22 of 22 plants caught | 679,014 calls, of which 49,220 were unknown at first; 22 of 22 plants caught |
| upgrade | 470,234 calls, of which 17,634 were unknown at first; 22 of 22 plants caught | **It ran out of time, so its record was not checked.** |
| audit | 75 of 75 plants caught | 75 of 75 plants caught |
| noisy fleet | 247,387 answers; 12,830 operations failed | 148,194 answers; 112,900 operations failed |
| erasure | 2,119 erasures; 641 purged values sought; 3 regions destroyed | 1,577 erasures; 325 purged values sought; 1 region destroyed |
| tokens | 1,289 erasures; 3,054 attempts without the right; 1,249 purged values sought; 20,054 records in each topic | 721 erasures; 2,224 attempts without the right; 102 purged values sought; 8,993 records in each topic |
| rebuilds | 42,789 writes, sent 143,818 times | 35,268 writes, sent 118,691 times |
| newest scans | 75,300 scans of 4,000 shipments, of which 2,849 had an older scan last in the log | 43,825 scans, and 2,710 such shipments |

The noisy fleet ran on the crowded cores, so it shows that answers were right, and nothing about progress.

The whole test suite ran on all the cores beside the second run, so none of its parts was really quiet. The upgrade was slow from its first step, and was stopped at its limit of six minutes, during its last restart.
It had rolled five times and finished the upgrade by then, and had met every expectation of the scenario. Its calls and its stalls were not checked.

Two changes to the merger's pace came after 3338a490. At 5c7dcadb, which has them, only the newest scans were run again, and passed. The upgrade was then run again on quiet cores, to a build of 118b29fd. It passed in 126 s, with its record checked.

## Erasure

Every written value was a secret of its own, in an indexed, a text, a transactional or a plain attribute. Reads and histories, also at earlier positions, were compared with a replay of the log, as were the ledger, searches, SQL and both Kafka topics.
After the purge, the nodes' files, the bucket, PostgreSQL's rows and a new backup were searched for every value that an erasure through the purge's position covered. The search was repeated after a node had been wiped and refilled.
It looks inside zstd frames, and first had to find values in the hubs, the stripes, the bucket and PostgreSQL. It cannot see into every encoding of the key-value store and the index.

Each backup folder that had once succeeded was restored with the list of erasures, and had exactly its position's state without those entities. That includes the folders that a later run was refused on, because of a reshard, the purge or the retention.
From the fifth run on, callers also left rejections and declines unsettled that held a person's values, some only through a `copy`. No resend gave such a value after the purge.

These runs came before the whole check. All were of 8b72c17b, but the fourth, which was of a debug build a few commits later.

| run | beside three reshards and the backups | erasures | faults | purged values sought | the purge took |
|---|---|---|---|---|---|
| 1 | tokens, and a retention | 3,967 | 35 | 1,417 | 376 s |
| 2 | tokens, and Kafka with 107,568 records in each topic | 5,147 | 39 | 1,307 | 407 s |
| 3 | the four libraries, and a retention | 6,387 | 40 | 230 | 461 s |
| 4 | the same, with no restart before the archive's turn | 2,012 | 14 | 2,486 | 122 s |
| 5 | the four libraries, and two regions destroyed | 2,965 | 10 | 1,585 | 130 s |
| 6 | tokens, a retention, and `--through now` at each new start of the purge | 2,462 | 15 | 8,539 | 207 s |

In the first three, a node's restart kept the old index for five minutes.

### How long a purge takes

One node had every role and a release build of 8b72c17b, and about 700 entities were erased. Each entity had twelve attributes. A caller wrote and read all the time.

| entities | cores | the purge took | processor time | the node's folder | at its largest |
|---|---|---|---|---|---|
| 4 million, from `/v1/import` | quiet | 167 s | 176 s | 1,478 MiB | 5,400 MiB |
| 2 million, from `/v1/import` | quiet | 73 s | 73 s | 740 MiB | 2,607 MiB |
| 3 million, written by `meridian import` | crowded | 487 s | 150 s | 1,476 MiB | 1,759 MiB |

In the last, the stores were built in 100 s. Nearly all the rest went in `verify`, whose thread has a low priority and got little of a core.

## Resends across a rebuild

A region was destroyed at once, after losing one link, in a short or a long cut, or as it rejoined. A few writes were held back, and first arrived long after their stamps.

| run of 8b72c17b | rebuilds | writes | sends | result |
|---|---|---|---|---|
| no tokens | 4 | 51,330 | 175,830 | Each ran once, and every position that was ever given is the log's. |
| no tokens | 6 | 156,469 | 561,388 | The same. |
| a quota of 1 MiB, and a new name for each write | 4 | 58,931 | 196,809 | None ran twice, and 40,221 ended as `too_old`. 128 `regional` acks were lost with their region, for writes whose resends were too old to run. |

## The designs' meetings

Each feature's design listed the others that it meets. Every one of those has a test. Expiry was designed with erasure, and was not built.

| `as_of` meets | test |
|---|---|
| backups, restores, reshards and new indexes | `a_restore_into_other_shards_keeps_every_mark`, `gives_the_same_marks_as_following` |
| a retention | `a_base_keeps_the_writes_that_won_and_those_that_cleared_a_mark` |
| import and export | `test_transfer_marks.py` |
| PostgreSQL | `marks_pass_between_it_and_a_native_copy_and_do_not_show_in_sql` |
| a cut and a rejoin | `late_scans_and_the_backlog_of_a_cut_off_region_replace_nothing_newer` |
| resends, and chains | `a_resend_with_another_as_of_is_a_different_request`. Chains have only random tests, in the simulator and `busy`. |
| a removal | `a_transaction_sees_the_winner_and_its_marked_removal_keeps_late_scans_out` |
| tombstones | `no_compaction_changes_a_value_or_a_mark_whichever_rows_it_sees`, and the stores' contract |
| a wrong clock | `a_write_with_no_as_of_and_a_removal_of_the_entity_each_clear_a_wrong_mark` |
| an upgrade | `no_mark_or_erasure_is_logged_until_edition_3_is_written` |

| erasure meets | test |
|---|---|
| backups, S3 and a cut | `test_purge_meetings.py` |
| restores, import and export | `test_erasure.py` |
| reshards | `a_reshard_and_a_purge_exclude_each_other_and_later_sets_stay_purged` |
| a retention | `a_base_keeps_what_a_purge_needs_to_give_hits_in_the_same_order` |
| PostgreSQL | `test_purge.py` |
| resends | `a_resend_neither_erases_twice_nor_writes_an_erased_value_again` |
| chains | `no_reader_is_handed_a_value_that_has_been_erased` |
| tokens | `erasing_is_a_right_of_its_own_which_also_shows_that_part_of_the_ledger` |

## Runs that went wrong

- The first erasure run and the first rebuild run reported that the regions' watches differed. The script compared the events' bookmarks, which may differ; later runs compared everything else.
  That erasure run also took a final `invalid` for an unsettled outcome, and those two reports hid one of its plants.
- A rehearsal gave `busy.py` two scenarios that wait for a turn of the audit's own clients, which it does not start. Both failed on that alone, after 1,011,697 calls with no wrong answer. They moved unchanged to the audit's part.

## Not run

- Tokens with the Go and Java libraries' erasures, and with the heavy load.
- Separate machines, real power loss, a whole cluster put back after a purge, and PostgreSQL's own files.

## The scripts of the reported faults
The 26 scripts that reproduce this round's reported faults ran on a release build of 3b626f47. Of those, 23 passed as they are. The other three call `restore`, which now needs `--erasures` or `--no-erasures`, and they passed once that was added.
