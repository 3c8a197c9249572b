# A second reading of the tests that changed with erasure

A reader who wrote none of the changes read the existing tests that changed between efe6a0d6 and e3c25945. Nothing was run.

## A test that asks less

- **`census.rs`** limited the queries of the advised cluster to 140,000 packets. That cluster now has ten gateways in a region, and the limit is checked with only seven of them.
  The advised cluster's queries are bounded only by the limit of 250,000 on all packets, which is unchanged.

## Tests that went with their mechanism

- The hubs' second measurement of the indexes' queue is gone, and so are `a_queue_that_moves_between_machines_does_not_stand` and `the_indexes_queue_is_that_of_the_best_copy_of_the_worst_shard`.
- Three tests of that queue left `backlog.rs`. Two in `hub/flow/tests.rs` have their cases, but check the queue that the merger is given, and not the backlog's speed.

## Tests that are as strict

- **`test_resends.py`** now lets a client send both writes again after a late answer. It still needs the second to be sent alone, and its last assertions are the same.
- **`executors::moving`** has the same assertions, and only waits for the task to sleep.
- **`noisy_chains.rs`, `slow_machines.rs` and `contention.rs`** keep their seeds and limits. The lower least share, 25%, belongs only to the new story with rehearsals.
- **The four that were [put back](check-of-the-changed-tests.md)** ask more than they did at efe6a0d6. Those of `test_closed_regions.py` and `test_shedding.py` repeat a try that a slow machine has spoiled.
- **The stripe's checkpoint tests** follow the new checkpoints, and `a_rebuilt_regions_replicas_agree_on_what_is_too_old` is no longer an expected failure.
- `a_backlog_is_folded_in_portions` has exact counts for the doubled rate. The expected failure in `seeding.rs` writes four times as much, so that it still shows its bug.
- `test_openapi.py` lets an optional header be absent, and both older headers are required. The oracle allows redacted answers and omitted values where there are erasures.
- `cut.toml` has gained `as_of` and `fail_over`, so its figures cannot be compared with earlier ones. `peer-10.txt` was recorded again, and no release has that format.
- The rest gained a field, an assertion, new wording or `--no-erasures`.

## Races in the new tests, as they were at e3c25945

All are in `test_purge.py` and `test_purge_meetings.py`.

- The first search of PostgreSQL raises an error if its copy has no rows yet.
- The first purge that must succeed begins just after two nodes have restarted, and gives them only three seconds to answer.
- Two folders are copied, and a bucket's objects are fetched, while a running node may delete them.

## The code that was read

The reader looked for wrong answers and losses in the stripe's two checkpoints, the verdict for an old transaction, early links, the quick reading of attributes, crowded gateways and empty ranges.
It found no wrong commit and no loss. At e3c25945 a chain could give a bidder an erased value as a pending one, until the entity's next commit or two seconds with no readers. Such a bid cannot commit.
