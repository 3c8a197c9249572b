# A late answer kept an emptied store from ever being seeded

## How it showed

In simulator seed 1000021514, a region was rebuilt, and one of its index shards said `Seeding` for ever without asking a sibling for anything.

## Cause

A store is seeded only if more of its stripe's replicas agree with its mark than dispute it. Its only replica had vouched for it. Then an answer arrived late, to a question from before the store was emptied, and
disputed that older mark. The replica now counted on both sides. A store does not ask again of a replica that is vouching, so the dispute stood.

## Fix

A replica that disputes a mark no longer vouches, and so is asked again at the next heartbeat.

## What is left

An independent review found that a late answer which says that the old mark was on another *branch* is still not taken back, if the log has been trimmed past the new one. With such answers from most of its stripe, the store stays stopped as `diverged`.

## Test

`a_late_dispute_is_asked_about_again`, in `crates/stores/src/replica/confirmation.rs`, and the seed, in `testing/sim/tests/seeds.rs`. Expected to fail: `a_late_answer_about_a_fork_stops_no_emptied_store`.

## Cost

After such a late answer, a store that has no other replica's word refuses queries until the next answer.
