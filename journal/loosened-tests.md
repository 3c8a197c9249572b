# Tests that were loosened

A review of 0.2.0 listed the tests that had been made easier to pass. This is a second reading of each, from its commits. Only the first three, and seed 267, were run for it.

## Three limits of time

Each has its old limit back, and its looser twin is deleted.

| test | cause | its seed, before and with the fix | other seeds that miss, before and with it |
|---|---|---|---|
| `a_congested_region_that_leads…` | [Voters waited for a congested candidate, one after another.](bugs/congested-leader.md#seed-122-pledges-that-follow-one-another) | 5.1 s; 1.3 s | about 1 in 800; none of 381 |
| `a_rejoin_ends_under_regional_writes…` | [A cut's excuse outlived its backlog.](bugs/first-verdict-after-a-rejoin.md#cause) | 3.8 s; 1.0 s | 3 of 15; 3 of 47, for [another cause](bugs/first-verdict-after-a-rejoin.md#what-is-left) |
| `a_burst_keeps_the_stores_busy…` | [The gateways' queues needed all of the 3 s to drain.](bugs/commits-collapse.md#the-queue-that-a-long-burst-leaves) | 255 ms; 208 ms | 2 of 5; none of 5 |

## The others

| test | verdict | why |
|---|---|---|
| `processes`, 11 at once for 32 | As strict in what it asserts. | No limit changed. But it no longer meets starved cores by chance, and that those explain all 15 failures was not proved. |
| The recall in `changes/blackouts.rs` | The old test was wrong. As strict otherwise. | A recall is unsafe while a leader outlives the blackout. The test waits for no such leader to be left, and then allows one try, as it first did. |
| Flow control's renamed tests | As strict in those that were compared, but for the rows below. **Not all were compared.** | Light calls beside heavy ones, the refusal after 1.6 s and the recovery of writes that wait for two resources have their old limits. The read that passed two queues now passes one, and only a write is tested through two. Tests of text permits and fixed paces went with those mechanisms. |
| `damage::…while_it_was_down` | The old test was wrong. As strict otherwise. | An empty disk proves nothing, so the restarted replicas beside it wait. It vouches only if a log has started empty and `status` asks. |
| `damaged_folders_are_kept_on_a_full_disk…` | The same. | It also checks that `status` asks, and that the folders are kept until then. |
| `after_a_blackout_two_regions…`, `after_a_power_cut…` | The old tests were wrong. | They took an empty disk for proof. The successors wait, and go on once vouched for. |
| `slow_indexes_hold_up_no_write…` | The old test was wrong. | Writers are slowed if every copy of an index is too slow. These leave them 0.15 of the capacity, and the successor needs 0.13, and a search within 1 s. One slow copy keeps the old limits, in `one_slow_index_holds_up_no_text`. |
| `the_only_copy_of_an_index_slows_no_writer` | Rightly deleted. | The same rule. It was itself expected to fail. |
| A huge text; a cut's text | **Still open.** | Both old limits run, and are expected to fail: [text-admission](bugs/text-admission.md). |
| `one_good_link_between_two_distant_regions` | **Still open.** | Seed 267 runs by itself at the old limit, and is expected to fail: [far-elections](bugs/far-elections.md). It misses by 0.2 s. |
| Seeds 750090436, 750090266 and 750900599 | Their passing shows nothing. | Two stories that are expected to fail stand for them. None shows the first one's needless change of the merger's leader. |
| The audit's upgrade | The old test was wrong. As strict otherwise. | Promise 19 needs a copy of each shard, so a timed roll leaves one up. One scenario now rolls each way in both forms, and CI runs it. |
| The audit's `gaps_are_invalid` | The old check was wrong. As strict otherwise. | A gap may be short, but it always ends at a multiple of 4,096. So `invalid` is wrong unless such a multiple lies after the guess, and no later than the next known position. A planted breach holds the check to that. |
| The outside audit's bound, through jumps of the date | **Not as strict.** | It would not see a stall that spans several jumps: [date-step-restarts](bugs/date-step-restarts.md). |
| `test_misread_files.py`: two titles with `Week,12,` | The old test was wrong. | Above `id,kg,note`, that line has the very form of the row `a,1,`, and taking it for a title [lost rows](bugs/rows-above-a-gap-are-skipped.md). The file has two readings. Both titles are tested again, to be refused and then to import with the option that the message names. |
| `test_misread_files.py`: a range index as the key | The old test was wrong. | A file that another tool has sorted keeps the same range, and [gave each entity another's values](bugs/sorted-parquet-swaps-keys.md). Nothing in it shows the sort, so it has two readings. 0.2.0 refused it too. |
| The simulator's probe | The old test was wrong. As strict. | A forgotten id gets `too_old`. Only plans that forget take a new one, within the same deadline. |
| The simulator's operator | The old rule was wrong. As strict. | An overtaken successor has missed a registered boot, so it has no vote. It is not excused if it looks empty. |

## Later changes

Second readers found these less strict. None has been put back yet.

| test | what it no longer shows |
|---|---|
| `snapshots_of_a_stopped_region_lose_no_ack…` | That the region acks with no operator. It now vouches, since a restarted region waits for a new record to be folded. |
| `a_survivor_that_goes_back_a_release_is_sponsored` | A node that was killed, which still waits. |
| `a_check_finds_that_a_shard_with_no_checksum…` | A backup that began before the reshard. That case is still expected to fail, under another name. |
| the audit's upgrade | A timed first roll, onto folders that only the old build has written; and a second upgrade with shards down. |
| `a_hub_restarts_beside_a_dead_one`, an expected failure | A silent death, and every service but one. No fix could have passed it before. |
| `a_first_backup_goes_on_from_the_middle_of_a_trimmed_base`, replaced | A donor that sends its whole base again, as one on 0.2.0 does. That was tried once on real processes. |
| the spool's deletion | A spool that is already left over at a start. It is [a lead](open-leads.md). |
