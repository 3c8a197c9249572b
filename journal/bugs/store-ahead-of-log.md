# store-ahead-of-log

## How it showed

A running node's folder was copied, and its stores saved after its logs had been copied. Started from the copy, it acked new writes that no read ever saw, and served
data that was in no log, while `status` was healthy. Restoring a whole cluster whose archive is on S3, or which has a copy in PostgreSQL, does the same.

## Cause

A store's mark was a fold number and a position. It took the feed's records below that for repeats, and nothing compared its contents with the log.

## Fix

The mark includes [the log's running hash](fork-goes-unnoticed.md), so every kind of store saves that with its position. A store answers, donates and counts as a safe copy only while
a replica of its stripe vouches for its mark ([`confirmation.rs`](../../crates/stores/src/replica/confirmation.rs)). It asks when it starts, when it has been seeded, and when a replica starts, since
the log may be put back under a store that runs on. A stripe replica may be newer than the hubs too, so after a start it vouches for, and feeds, only what a hub has agreed with.

A store that is ahead is `unconfirmed`. Once the log has grown as far it is `diverged`, and stops. It is not re-seeded or changed, since it may be the last copy of what the log lost,
and the log is kept for it. `status` no longer takes its position for the head of the log.

An independent review broke that in two ways, both now mended:

- A store that ran on, and was out of one replica's reach, kept that replica's word from before the log was put back, and gave a wrong answer. It now drops a silent replica's word as soon as another
  replica asks for its mark, and after 5 s in any case.
- A diverged store was re-seeded if it restarted after the log had been trimmed past it. Stripe replicas now save which stores differ, until each has been emptied.

Two more cases needed [the log's timelines](fork-goes-unnoticed.md), which a mark now names:

- A store that ran on, and heard gateways but no replica of its stripe, was still believed for those 5 s. Every answer now says which timeline its store has reached. A gateway takes one from another branch for a refusal.
- A store that was down until the log had been trimmed past it was never compared, and was re-seeded. Stripe replicas now compare a trimmed mark with their history. A store that holds anything is re-seeded
  only once more replicas have found its position there than have disputed it.

## Test

[`testing/sim/src/divergence/stores.rs`](../../testing/sim/src/divergence/stores.rs): `stores_that_are_newer_than_their_log_are_never_believed`, `stores_that_run_on_while_their_log_is_put_back_are_never_believed`
and `a_stripe_that_is_newer_than_its_hub_vouches_for_no_store`. The stores' contract suite checks that each kind keeps the hash.
From the review: `a_store_does_not_rely_on_the_one_replica_that_it_no_longer_hears`, `nor_on_any_once_all_have_been_silent_for_five_seconds` and
`a_store_that_has_diverged_is_not_re_seeded_once_the_log_is_trimmed_past_it`. For timelines: `nor_if_the_log_is_put_back_sooner_than_that`, `nor_is_one_that_was_down_until_then`
and `nor_is_one_that_has_yet_to_be_compared`. The second never started its stores again, so it could not have passed. It now does, and still fails without the fix.

## Cost

After a start, a store refuses queries for a round trip inside its region, or for as long as it can reach no replica of its stripe there. So does one that has heard none for 5 s. If a cut-off region loses power,
a store that had saved more than the hubs does not answer until they have caught up. New versions of the `kv`, `index`, `archive`, `stream` and `postgres` formats.

A gateway does not believe a store that has reached a timeline of which it has yet to hear. Hubs tell it of a new one at once. But one that hears no hub can no longer read, after an election, from stores that go on.
