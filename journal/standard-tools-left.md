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

That still grew, and the new primary key was taken back for a time: the tables are a released format, and rebuilding a key locks out readers.

### Version 7

The key is back, and two more walks are gone. These are the server's own counts, for writes beside a snapshot, with the old statements and the new.

| change | what is counted | before | after |
|---|---|---|---|
| The key is read backwards | its entries, in 300 writes | 45,111 | 560 |
| So it is for a split entity's attributes; and its own row is only read, where it had been updated to itself | the same | 49,748 | 1,467 |
| The scan of `shards` for a lost branch starts at the first page that had a live row | its pages, in 300 and 900 writes | 2,302 and 10,746 | 1,834 and 5,534 |

That scan guards against a wrong answer, so the short one counts only if it finds every shard. While another shard's node is down, its row stays put, and the scan grows as before. Removing a split entity still walks its rows, once.

The writer's CPU for each write under the load above, in µs at every 30 s. Both ran at once on two cores of a very busy machine, one run each.

| | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|
| 40aabf2c | 119 | 171 | 160 | 127 | 200 | 200 | 113 | 155 | 275 | 319 |
| version 7 | 138 | 125 | 150 | 140 | 150 | 133 | 94 | 95 | 120 | 129 |

These were rejected by reasoning, and not built:

| option | why not |
|---|---|
| Keep the format, and remember busy entities' `ctid` | The key's uniqueness check walks the same rows at each insert. |
| An index on `shards.position` | It ends HOT updates, with the same result. |
| Remember the other shards' positions between applies | One may reopen on a lost branch meanwhile. |
| Replace the key in one statement | Readers wait for the whole build. Worse, it waits for the long reader, and every new reader waits for it. |

So the migration builds the index in one transaction, beside readers, and makes it the key in another, which gives up after 2 s. The statements are right with either key, so a copy whose migration is refused goes on, and tries again when it is next opened.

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
