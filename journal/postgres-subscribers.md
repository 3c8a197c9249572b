# A logical subscriber checks its own rows

## The problem
A subscriber is told nothing of a table that is dropped, restored, or taken out of its publication for a while. It then showed new positions with rows missing, and no error.
Release 0.3.0 had the node look for replaced tables and unpublish them. It could not see a restore with no comments, and could do nothing about tables that were published again.
The publisher cannot know what a subscriber has missed, so the check has to be on the subscriber.

## Options
| option | verdict |
|---|---|
| Each row of `shards` carries its previous position, and a trigger refuses a gap. | It sees only `shards`. If `versions` alone is dropped or unpublished, the positions arrive with no gap. Not built. |
| Sum each transaction's changes in a setting, and raise an error at its commit if they do not match the change of checksum. | It needs no table. But from PostgreSQL 16 the apply worker may run triggers in a restricted context, which has no deferred triggers and undoes settings. An error also stalls the slot, which fills the publisher's disk. Not built. |
| Hash the whole table at each query. | It is exact, but every query would read every row. Not built. |
| Support only physical replicas. | It removes a documented use, and leaves existing subscribers unchecked. |
| **Keep a running checksum of the subscriber's rows, and have the views compare it with `shards`.** | Chosen. |

The node already keeps the XOR of each shard's row hashes in `shards`. So one rule covers every way to lose a row, the first copy and row filters included, and the views open again if a reseeding mends the rows.
It replaces `subscribers.rs` and the views' test of `pg_subscription_rel` for tables that are still being copied.

## Details that matter
- The sums are in one row for each of the 4,096 buckets, so that two shards' transactions never wait for each other under parallel apply.
- A transaction that updates one row many times walks its own earlier versions of it. The row's key therefore changes at every 64th update. With 30,000 rows of one bucket in one transaction, the apply worker took 58 µs of CPU for each, and 425 µs with a plain `UPDATE`.
- The first version named the schema in a dynamic statement, and planned it for each row: 291 µs. A static one under a search path took 64 to 134 µs.
- The table is made by the trigger, on the subscriber alone. `pg_restore --clean` of an older dump fails if the publisher's schema has a new table or function.
- `shards` gains a column that is always null. Without it, a subscriber that was set up earlier would go on with no check at all, now that the node no longer unpublishes anything. With it, that subscriber stops until it has run `version_8.sql`.

## Cost
These are from PostgreSQL 15 and 18 on a busy machine, so they are rough. The subscriber's apply worker takes 60 to 130 µs of CPU for each row, where it took 8 to 10.
A query of the subscriber's `entities` by key takes 5 to 8 ms, where it took 2 to 3. The publisher only evaluates the trigger's condition for each row, which was not measured.

## A wrong guess
The check was first added at `upgrade finish`, which [left a subscriber with neither protection](bugs/subscriber-unchecked-in-an-upgrade.md) until then.
