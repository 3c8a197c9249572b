# store-ahead-of-log

## How it showed

A running node's folder was copied, and its stores saved after its logs had been copied. Started from the copy, it acked new writes that no read ever saw, and served
data that was in no log, while `status` was healthy. Restoring a whole cluster whose archive is on S3, or which has a copy in PostgreSQL, does the same.

## Cause

A store's mark was a fold number and a position. It took the feed's records below that for repeats, and nothing compared its contents with the log.

## Fix

The mark includes [the log's running hash](bug-fork-goes-unnoticed.md), so every kind of store saves that with its position. A store answers, donates and counts as a safe copy only while
a replica of its stripe vouches for its mark ([`confirmation.rs`](../crates/stores/src/replica/confirmation.rs)). It asks when it starts, when it has been seeded, and when a replica starts, since
the log may be put back under a store that runs on. A stripe replica may be newer than the hubs too, so after a start it vouches for, and feeds, only what a hub has agreed with.

A store that is ahead is `unconfirmed`. Once the log has grown as far it is `diverged`, and stops. It is not re-seeded or changed, since it may be the last copy of what the log lost,
and the log is kept for it. `status` no longer takes its position for the head of the log.

If the log is trimmed past it for lack of space, and the store is then restarted, it can no longer be compared. It does not answer, and is re-seeded from a confirmed copy, as any store that far behind is.

## Test

[`testing/sim/src/divergence.rs`](../testing/sim/src/divergence.rs): `stores_that_are_newer_than_their_log_are_never_believed`, `stores_that_run_on_while_their_log_is_put_back_are_never_believed`
and `a_stripe_that_is_newer_than_its_hub_vouches_for_no_store`. The stores' contract suite checks that each kind keeps the hash.

## Cost

After a start, a store refuses queries for a round trip inside its region, or for as long as it can reach no replica of its stripe there. If a cut-off region loses power,
a store that had saved more than the hubs does not answer until they have caught up. New versions of the `kv`, `index`, `archive`, `stream` and `postgres` formats.
