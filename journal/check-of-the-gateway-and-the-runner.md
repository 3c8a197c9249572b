# An independent check of the divided gateway and the new test runner

Two changes were meant to alter no behaviour: the gateway was divided into [a state machine for each kind of call](../ARCHITECTURE.md#one-call-in-a-gateway), and [the checks were rebuilt](ci-time.md) around cargo-nextest.
Somebody who wrote neither compared them with the code that they replaced. The check found no fault in the gateway, and the new runner has lost no test or seed. It does run the timed tests under easier conditions for the disk.

## The gateway

The gateway of 3ae64089 was read beside the parent of 158d3d18, with four questions in mind.

- **Can a call that has been sent be told that it had no effect?** No path was found. Deadlines, isolation, eviction, revocation and a change of epoch or log all take a submitted call's error from the submitter. That includes a transaction which has been sent and then queues for a larger budget. The submitter's logic has not changed.
- **Is every waiting call woken?** A wait for a stamp, a former log, a branch, a seal or a confirmation of indexes is woken by any news, as before. Only waits for a position, a block or a date are selective, and a change of the log's foundations or a health other than open wakes those too. A rebuild times out every call. A woken call is checked again from the start, so a missed wake could delay a call but could not give it a wrong answer.
- **Is everything given back?** Every call that has a permit ends in `Calls::finish`, except one whose page token is invalid, and that gives its permit back at once. Each machine cancels its queries, submission or turn before it leaves a state.
- **Was a limit weakened?** The limits on memory, on an answer's size, on a query's lease and on turns have the same values and the same conditions.

Then `meridian bench` ran on real processes, with a data scale of 0.0001. Each run was made once.

| build | workload | scale | answers checked | refused | unknown | errors | breaches |
|---|---|---|---|---|---|---|---|
| ef8e8db4 | `overload.toml` | 0.002 | 116,564 | 6 | 1 | 0 | 0 |
| 3ae64089 | `overload.toml`, for 65 s | 0.015 | 586,593 | 113,610 | 4,509 | 0 | 0 |
| ef8e8db4 | `failures.toml` | 0.002 | 357,658 | 870 | 338 | 0 | 0 |
| 3ae64089 | `failures.toml` | 0.004 | 692,108 | 1,831 | 582 | 0 | 0 |

The first run hardly overloaded the cluster, so the second was larger. The machine was very busy and the disks were in memory. So the runs say nothing about speed, and their loss of power was only a kill.

## The runner

- **Every test is selected once.** At ef8e8db4, nextest lists 2,293 tests. The four filters select 1,679, 567, 39 and 8 of them, with no overlap and none left over. The last eight are the same ignored tests as before. Every Rust test of 392a65a0 that is still in the sources is listed, and the doc tests still have a step.
- **Every seed still runs.** The 19 old sweeps had 4,610 seeds, and the 13 tests that called `assert_sweep` had 118 others. The table of families has those 4,728. Each required path must still be reached within the same first seeds. The sweep now has overflow checks and debug assertions too.
- **No retry was added,** and the runner's changes altered no limit of a test. Handing leadership to a named hub replaces up to 30 attempts with one. The new addresses changed no assertion, apart from the harness's own test.
- **The timed tests and the audit now keep their folders in memory,** where the machine has room. A sync costs nothing there, so CI no longer holds promise 19's bound with a real disk's syncs. On the other hand, they now have a part of the cores, where they had all.
- **CI no longer builds anything with the release profile.** It used to build the simulator that way.
- `cargo xtask test` installs nextest, PostgreSQL and the other tools. It does not install OpenSSL's headers, which the product now needs to build; `.ci/run` does, and the README lists them.

## Tests that other changes replaced

At 3247b03d, 72 test names of 392a65a0 are gone: 63 in Rust, 9 in Python and none in Go. Thirteen became families of seeds. Most of the others have a successor that is as strict, or tested code that has been deleted. These are the exceptions.

- Two stories in `wrong_dates.rs` passed, and showed that the times during a lone node's leap of the date were refused afterwards. They have no successor, and two tests of backups and `the_present_is_refused_while_times_are_ahead_of_it` lost that case too. Such times are now answered by the wrong date. [The new rule gives that up on purpose](dated-by-a-quorum.md#what-it-gives-up), and the fault model says so. The 22 unit tests of the old rule went with it.
- An expected failure wished that a lost configuration would never spread. Its successor accepts that it spreads, and demands that it delete nothing.
- An expected failure showed a clone of a machine that runs 0.2.0 being sponsored. It was dropped without a fix, and the changelog warns of it.
- Two tests were reversed with their rules. A backup of 0.2.0 now needs `--vouch` even if it has checksums, and a silent voter no longer slows the merge of a backlog.
- No unit test now gives the backlog's limiter a queue that comes and goes.

The stories in `rejoin.rs` now count latencies for at least 4 s, which could have diluted a bad merge. It hides nothing: with the old window, all eleven pass too. Only the story of one stalled machine is affected, whose window would hold about 20 transactions.

## What was not checked

The runner was not run on two cores or on a new machine; its code was only read for those cases. Its new timeouts for a hung test, of 15 and 60 minutes, could matter there.
The moves in `server/src/front` and `flow`, the gateway's watchdog, and its merging of the shards' answers were not compared line by line. No run on processes rebuilt a region, changed the configuration or revoked a token, so those paths were only read.
