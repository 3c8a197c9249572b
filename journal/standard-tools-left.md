# The last mismatches with other tools

## PgBouncer

It refuses startup options, so a copy now sets them after connecting. Told to ignore them, it had silently put the tables in `public`; a copy whose URL names a schema now notices that, and stops.
In any mode but `session` the settings would not follow the copy, so each transaction checks that its server process is the one that it set up.

## A long `REPEATABLE READ` reader

While a reader holds a snapshot, PostgreSQL keeps every dead row, and its indexes lead through them. We had blamed the hot key alone. But the shard's own row is hotter, since it changes at every apply.

The writer's CPU for each write, at 1,000 writes a second with one in twenty to a hot key. One run each, on a busy machine.

| | at first | after five minutes |
|---|---|---|
| before | 184 µs, after a minute at up to 2,432 on a new table's plan | 688 µs |
| `since` ends the primary key, and the newest row is taken first; the shard's row is found by its `ctid` | 98 | 211 |
| and that row is locked, and then updated once instead of twice | 92 | 176 |

The first two changes were not measured apart. Garbage collection now also starts from its last horizon; that matters only after five minutes, and was not measured.

It still grows. By reading, what is left is the scan of `shards` for another shard on a lost branch, which guards against a wrong answer and so runs at every apply. An index on `position` would end HOT updates, and
the primary key's uniqueness check would then walk the same rows. The rows of a split entity are still walked too.

**The new primary key was taken back.** The tables are a released format, so it needs a new version and a migration, and rebuilding a key locks out readers. A busy entity's rows are therefore still walked, and a test of that is expected to fail.
What is left, the changes to the shard's row and to the plan, has not been timed by itself.

## A Rust closure that borrows

It cannot be given to `transact` inside `tokio::spawn`. On a small model, with Rust 1.95:

| bound | outcome |
|---|---|
| `AsyncFnMut` or `AsyncFn`, called by reference | "implementation of `Send` is not general enough" |
| The same, through a helper that takes `&mut F` as an `AsyncFnOnce`, or boxed by the caller | It does not compile either. |
| `AsyncFnOnce + Clone` | It compiles. But a closure that changes its captures would silently lose those changes between runs. |
| `AsyncFn + Clone`, with each clone called as an `AsyncFnOnce` | Chosen. It compiles, and refuses such a closure. |

As the bound of `transact` itself, that would break released callers who count their runs. So it is a second method, `transact_borrowing`.

## An expired root

Nodes ignore a root's dates, as `webpki` does, so they now only warn. To refuse it would stop a cluster whose own clients still work. There is no parser of certificates among the dependencies,
so the root's date is read by giving it to the verifier as a leaf.
