# `at_time` missed acked writes after a clock had leapt and returned

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
A lone node's date was 8 s ahead for 4 s, and was then put right. Half of 90 reads at a time missed writes that had been acked by then. Release 0.3.0 refused those times.

## Cause
A date on which a quorum agreed was taken for the time, even once the same quorum had contradicted it. The folds recorded both the leap and the step back, and nothing read them.

## Fix
Each hub pairs a step back with a leap, and gateways refuse the times between the two ([the rule, and its options](../dates-that-are-put-right.md)).

## What is left
Some wrong dates leave the same folds as right ones do. [The rule's page](../dates-that-are-put-right.md#what-no-rule-can-tell) lists them.

## Test
[`wrong_dates.rs`](../../testing/sim/src/wrong_dates.rs): `a_date_that_leaps_and_returns_leaves_its_times_refused_through_restarts`, which failed first. [`doubtful_times/tests.rs`](../../crates/log/src/doubtful_times/tests.rs) has the other shapes.

## Cost
About 170 lines, in place of 60. Right times can be refused after a quorum's date has stepped back: all earlier ones, if the step is over 5 s and matches no leap. Positions still work. A refusal now waits for one query of the archive.
