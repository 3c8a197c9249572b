# Text is admitted too late in one case, and too fast in another

An independent review saw that two tests had been loosened for [the one flow control](../reported-capacity.md). With their old assertions, both fail. No fix has been tried for either.
All the tests here are in `crates/roles/tests/gateway/admission.rs`.

## A huge text waits

The indexes are 2 s behind, and one session floods them with texts of 200 words. Another sends five of 100,000. Its first used to go in within 300 ms, since each size had its own credit.
Now all texts of 32 terms or more share one queue, and it does not. It is not starved: it goes in before the 2.5 s after which it would be refused, as `while_the_indexes_are_behind_only_those_who_write_much_text_wait` checks.

Expected to fail: `while_the_indexes_are_behind_a_sessions_first_huge_text_goes_in_at_once`.

## A cut takes more text

A region that is cut off keeps to the index's starting rate, as it always did. But that rate is now 150,000 terms a second for each shard. So 1,296 texts of 200 words go in within 2 s, where the test allowed 300 to 800.
That bound came from the old starting rate, and the guide states the new one. We have not measured what the larger backlog costs a rejoin. If it costs nothing that is promised, the bound may be raised.

Expected to fail: `a_region_that_is_cut_off_takes_under_400_texts_a_second`. `a_region_that_is_cut_off_takes_text_at_the_documented_rate` holds it to the guide's figure.

## Why neither is fixed yet

**The huge text** is passed by the flood's small ones until they have had as much of the index as it needs, which is what [the fair queue](../../crates/flow/src/admit/fair_queue.rs) is for.
Ordering by start times would let it in at once. But a second session's huge text would then reach the head while the first one's debt stands, and hold up every small text behind it. A queue for each size avoids both, and is what the one flow control removed.

**The cut's two tests contradict each other.** One allows under 86,000 terms a second. The other, and the limits that 0.2.0 documents, promise about 150,000.
Halving the starting rate of bulk work at `IndexApply` should pass the first and fail the second, and a cut-off region would refuse text that it takes today. It was not done.
