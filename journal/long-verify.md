# A verify that outlasts its calls

**The problem.** After an hour of load the closing `verify` timed out. A digest read a whole shard within
one call, and a call lasts two minutes at most.

**Options.**
- *Keep the sums up to date as writes are applied.* That is instant, but proves only that two stores were
  sent the same writes. It reads nothing, so it cannot find a store whose contents differ.
- *Verify a slice of the keys in each call.* Each slice would be at its own position, since the index keeps
  only 90 s; and neither the index nor the stream is in key order.
- *Read a snapshot between calls.* This is the only one that we built.

Each store pins what it needs at the position, and reads it on a thread of low priority. A node's
digests [share half its cores](extreme-requests.md#verify-beside-a-flood-of-words). A query waits a
second for the result, and is otherwise told a percentage. The gateway keeps nothing: it gives the client a
token with the position and an id. The id keeps one `verify` from being given another's result. A store that
is not asked for two minutes stops. If one restarts and has lost the position, all begin again at a later one.

**Measured** on one process with 3.2 million entities in each store, on a shared machine, with its files in memory.
With a timeout of 5 s, `verify` agreed after 17 s and 18 calls. A client that wrote and read back all the while
took 9 ms at the median, and 45 ms at worst. The key-value store takes 2.9 µs an entity, so 42 s for a thirty-second
of the full data. In 300 seeds, the simulator's clients were told 527 times to ask again.

**What is weak.** A snapshot keeps tables that a merge has replaced, until it has passed them. The index holds up
its own applies, a step at a time, while it copies each zone's recent changes. A copy that lags by more than a call's timeout still
fails the call.
