# A second reading of the tests that changed after 3f7af937

A model that wrote none of the changes read every test that was deleted, renamed or changed. It ran nothing, so the figures here are the authors'.
Edits that only follow a new field or constructor are left out. No older test of a crash, a cut or a lost disk has a looser limit or assertion, but two have other faults than before.

## Tests that ask less

| test | what it no longer asks |
|---|---|
| `nor_while_a_lost_batch_could_yet_arrive` | It failed once a held-back batch got a block. It now drops the stripes' reports, which brings back the case that it was written for, with the same assertions. The case with a block, which is now the usual one, is not tested there. The old story was run again afterwards. It fails because the oracle takes the lost block 4 for the true one, though no disk has it, and so objects when another region copies the new block 4. Every disk is the same in both stories once west has been put back, so that is a limit of the oracle. |
| `a_reader_who_vanishes_is_passed_over…` | The turn lapses after 250 ms, and not 100. The shorter timeout was deleted on purpose. |
| `the_values_of_a_caller_who_never_asked…` | The next caller is released within 700 ms, and not at once. A failed value must still not be shown. |
| `the_peak_on_eleven_machines…`, renamed, and `a_load_is_split_no_further_once_it_fits` | The peak gets 12 or 13 machines where it got 11. The numbers of stripes, shards and gateways are not checked. |
| `the_machines_that_it_asks_for_are_enough…` | One machine fewer may be enough, if it feeds more stores from afar. It tries two more sizes. |
| `up_to_three_workers_for_each_stripe…` and the two tests of eleven machines | `whole_cells_share_no_machine…` replaces them. It leaves out 17, 32 and 35 workers, and does not ask for like workers with a gateway each. |
| `each_thing_that_can_be_short_is_named` | It has twice the cores, and twice the gets to exhaust them. |
| `the_cluster_that_is_advised_for_the_peak…` | It need not have express gateways. Its limit on bytes is the same. |

These were written after 3f7af937, and then weakened:

- `noisy_chains` pooled three seeds for a while, because one region had 26.5% of the commits on seed 1 and the limit is 28%. The limit holds for each seed again, and all three pass. Later changes redrew the seeds, and none of them was a fix for that share.
- `test_shedding.py` lost its case of a refusal for another resource, and repeats its check of the marks until that passes.
- `test_closed_regions.py` no longer limits how many sends follow the one that is served.
- The Kafka fault test keeps its faults and limits, but its expected states now come from the Python library's own `apply`. Its move to Kafka 4.2.2 is sound, since [the broker's bug](bugs/kafka-leaves-a-transaction-open.md) was shown without our code.

### Put back since

- **The lost batch.** A second reader ran the old story, and agrees. The oracle kept the lost block as final, so it took all of west's new blocks for a fork, and objected when a hub abroad copied one.
  It now forgets the blocks that no disk has, and keeps the batches that are in flight. The old story passes with every check on, under its old name, and the unsealed one is beside it.
- **`test_shedding.py`** has its refusal for another resource again, and fails at the first wrong mark. A try is repeated only if the client sent a call twice, or had no time left.
- **`test_closed_regions.py`** has its exact counts again. A run with other counts fails, unless it had a silence after which a client may rightly resend; it is then made again, until one is exact.
- **The Kafka fault test** works out its expected states itself.

## Tests that are as strict

- `one_shared_core_serves_four_fifths…` was an expected failure, and was given callers that heed the level. After this reading, its old workload came back as a second test, which serves 81% against a limit of 80.
- `a_sequencer_that_seals_orphans…` delays one stripe in another way, and must catch the same planted bug with the same message.
- `new_nodes_take_even_shares…` allows 4 to 6 roles in place of 3 to 5, which is the same spread.
- The other tests of chains state the new rule as exactly as they did the old.
- The exhaustive test of compactions catches the planted bug, which the simulator's test never did. So the simulator is not shown to reach that path.
- The rebuild on an eighth of the disks is still an expected failure. It tries six seeds, since the first now gets through.
- The census has lower limits. Its eleven nodes are now laid out by hand, with the same number of roles on each.
- The oracle, the checker, the audit, the certifier's twin and the stores' contract excuse more only where a write has a mark.
- The other stories of bursts and overloads, and the tests of promises 20 and 23, keep their workloads and limits. The simulator no longer bounds requests by memory, since only the front end does that now.

## Tests that went with their mechanisms

These are the nine of the Rust client's throttle, the two of grants for cores, the one of a session's thread, the one of refusing a backlog unread, and the one of the recipe for late scans.
Tests of the level, of lent tables and of the new recipe take their places. The senders' controllers had no tests of their own.

## The two rules that decide verdicts

**[The record of dropped ids](ids-that-never-ran.md) is sound.** Each dropped id is in the record or below the floor, and the floor only rises. The rule goes by a flag in the logged key, and not by the fold, so replicas agree.
Only gateways that write edition 3 set the flag, and a log without it gives the old verdicts. A client's record is charged to its quota, and takes 256 KiB at most.

**A link's pre-read from its reader's snapshot had one hole.** The certifier applies every later write to it, so any recent snapshot of the same log will do. But a gateway kept those snapshots when the cluster was put back or founded again under it.
A link with no newer snapshot at that gateway could then have had its conditions checked against a lost value. It was found by reading, and a gateway now forgets them with the log.
