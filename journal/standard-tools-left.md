# Three mismatches with other tools that are left

**PgBouncer** refuses the startup options that a PostgreSQL copy sends. [pgbouncer.patch](pgbouncer.patch) sets them after connecting, and takes the join out of the statement whose plan for a new table is slow.
The copy's 54 tests pass with it. But its own test, through PgBouncer 1.18, timed out in one run of six, because it started a node before the pooler listened. It needs to wait for that; the patch is not in.

**A long `REPEATABLE READ` reader** still slows the copy's writer: from 165 to 675 µs a write within five minutes, with one write in twenty to a hot key. Probably each lookup walks that key's dead index entries.

**A Rust closure that borrows** cannot be given to `transact` inside `tokio::spawn`. On a small model, with Rust 1.95:

| bound | outcome |
|---|---|
| `AsyncFnMut` or `AsyncFn`, with or without `move` | "implementation of `Send` is not general enough" |
| `AsyncFnOnce + Clone` | It compiles. But released closures that change their captures would fail to compile, or silently lose those changes between runs. |
| An adapter from that to `AsyncFnMut` | Not `Send` either. |
| A second method with that bound, sharing the loop through a private trait | It compiles, and breaks nobody. Not built. |
