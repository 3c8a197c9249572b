# One store trait, and no second log

**The problem.** Four kinds of store must each resume at an exact position after any crash, and be
rebuilt from a sibling. The simulator must run that same code, and a get is on a transaction's path.

**No log of its own.** A store could sync each batch to a write-ahead log, as most engines do. But
its feed is already durable in every region, so that would write each byte again and put a sync in
front of every read. A store instead saves when it has gathered enough, or after 20 s of log time,
and replays its feed from the saved mark. The price: the log is kept that much longer, and a restart
replays that much. We did not build the other way.

**The mark travels with the rows.** The engine's manifest holds it, so the one rename that saves the
rows saves it too. A save with no rows writes only the manifest.

**Forgetting follows the saved horizon,** not the applied one. Otherwise a store could crash, resume
earlier, and claim positions whose versions it had dropped. The contract suite catches that when it
is planted, because the engine in memory sweeps just before a save takes effect.

**An import or a restore first saves a note that says "not whole".** Rows found under such a note
are thrown away. Building beside the old data would keep it readable, but needs twice the disk, and
a copy is re-seeded only when its data is useless. A transfer that loses its donor starts over.

**Jobs, not threads.** The `Replica` role only decides; its host runs the jobs. Each kind has a desk
of its own, so a get never waits behind a search, a digest or a save. A get is handed off once, from
the role to a reader, and the reader sends the answer.

[A copy in PostgreSQL](postgres-replica.md) was later written against the trait, from another crate.

**What testing found.** Flipping bits in each of a store's files showed that `lsm-tree` 3.1 does not
check its manifest's checksum, and it starts afresh if the manifest is missing. The engine now has
a manifest of its own ([the engine](store-engine.md)). Of four bugs planted to try the tests, three got through at first: chunks of two
checkpoints mixed, a removal forgotten in a delta, and half a restore kept. The tests now catch all.
