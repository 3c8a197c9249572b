# An upgrade turned refusals of doubtful times into wrong answers

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
A node of 0.3.0 had been 6 s ahead, and refused the times in doubt. It was upgraded before its hub's next checkpoint, and over half of those times were then answered wrongly.

## Cause
The new hub dropped the leaps in the old checkpoint, and found only the step back in the folds after it. So it doubted from the step, and not from the leap.

## Fix
The hub reads the whole checkpoint, and goes on with the same rule for every release's folds ([the rule](../dates-that-are-put-right.md)).

## Test
[`doubtful_times/tests.rs`](../../crates/log/src/doubtful_times/tests.rs): `a_checkpoint_of_release_0_3_keeps_its_doubts_and_its_leaps`. Every other case there runs on the folds of both releases, and must give the same spans.

## Cost
Nothing beyond [the rule's](lone-clock-leap-answers-wrongly.md#cost).
