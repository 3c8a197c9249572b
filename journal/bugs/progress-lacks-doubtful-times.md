# A hub's progress could lack the doubtful times

**Found by** an independent reading of [the fix for misdated times](time-stands-still.md).

**How it showed.** In the simulator, a region whose hubs only copied verdicts answered at a misdated time that the others refused. In a hub's test, the tick that brought edition 2 sent progress with no doubts.

**Cause.** The date came from the certifier, and the doubts from the merger, which can be behind it. A gateway took both from the furthest progress. And a hub took on the log's configuration only at the end of a tick, after its progress and its checkpoint.

**Fix.** A hub gives no date for a fold that its merger has yet to apply. A gateway keeps the furthest date that it was given, with its doubts. A hub takes on a configuration as soon as its merger has it.

**Test.** `hubs_that_only_copy_verdicts_vouch_for_no_time`, in `testing/sim/src/wrong_dates.rs`. `progress_has_the_doubtful_times_in_the_tick_that_brings_edition_2`, in `crates/roles/tests/editions.rs`.

**Cost.** While no hub of a region hears the merger's leader, `at_time` there waits for any time since.
