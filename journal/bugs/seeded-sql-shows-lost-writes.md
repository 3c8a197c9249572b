# A copy in PostgreSQL showed a lost branch as its seeding ended

**Found by** an independent test of the open leads.

**How it showed.** Every node was killed while a copy in PostgreSQL was being seeded, and the other nodes were put back to older disks.
The copy finished its seeding from the checkpoint in its spool. For 30 ms, SQL showed a lost write in place of one that had since been acked.

**Cause.** The node answered no query until the stripe had vouched for a seeded mark, but closed the shard to SQL only once the stripe had disputed it.
The spooled feed had the same fault. With the stripe out of reach, either would have been shown for as long as that lasted.

**Fix.** The shard is closed, by the same durable `is_disputed`, before a checkpoint's last chunk, before a replay's first, and before any spooled fold.
It is opened once the spool has been applied and the stripe has vouched for the result. `status` calls the copy seeding until then.

**Test.** `crates/stores/tests/replica/seeding.rs`: `sql_is_shown_a_spooled_checkpoint_only_if_the_log_has_it` and `sql_is_shown_a_spooled_feed_only_if_the_log_has_it`.
None covers the replay's part.

**Cost.** The views fail while a checkpoint is loaded into PostgreSQL and the copy catches up with its spool. They used to show the old rows, and then each step.
A seeding takes two more SQL transactions. No format changes.
