# Rows that PostgreSQL itself had lost were served until the next scrub

## How it showed

A test removed a row without firing the trigger, as a lost page or a broken index would. The copy answered that the entity
did not exist. With the other copies down, that could give a wrong verdict.

## Cause

A shard had [one checksum](pg-lost-rows-are-served.md), of all its rows, which is too slow to verify for each read.

## Fix

**Meridian's own reads are fixed.** The node keeps in memory a checksum for each range of the primary key, of about 8 KiB
of rows. It computes them when it opens the shard, checks them against the shard's checksum, and updates them with each
commit. Before a get, a scan or a check for conflicts answers, it verifies in its own snapshot every range in which a row
could have changed the answer. A write over a lost row leaves that range wrong, so it hides nothing.

An independent review found that the first form of that check took quadratic time, since the server's scan of each range
ran on to the end of its last key. For an entity of 100,000 attributes the statement took 6.8 s. Each scan now stops at its range's end.

**For SQL's readers it is a limit of the fault model.** The damaged server runs their queries itself, by plans and indexes that they choose, and
no code of ours sees which rows were visited.

We tried a `progress` that compares the shards' checksums with a hash of the table, so that each query of `entities` proves its own snapshot. It failed twice over,
on a million entities (one run, on a busy machine):

- A lookup by key took 12 s, and 0.6 ms before. One hash of the table takes 1.1 s, and a query needs at least one.
- **It still gave a wrong answer.** With one entry missing from a user's index, the table was whole, and a count through that index was 0 instead of 1.

A query is sure to miss no row only if it reads them all, since a lookup cannot tell a lost row from one that never was. So the only whole fix is a view that hashes
every row and that no index can serve. That would end the lookups and the indexes that the view is documented for, at about a second a query for each million rows.
A reader who wants that trade can have it: [the documents](../../docs/operations/postgres-and-s3.md) give the check. For others, `entities` can lack rows until a read, a write, a
scrub or a reconnection finds the damage, and **damage to a user's own index is never found** by Meridian; `pg_amcheck` finds that. With data checksums on, the server refuses a corrupt page itself.

## Test

`crates/stores/tests/postgres/meddling.rs`: `unseen_damage_is_not_served_before_a_scrub_finds_it`,
`no_read_is_changed_by_the_loss_of_any_one_row` and `a_write_over_a_lost_row_does_not_hide_the_loss`.
`crates/stores/tests/postgres/main.rs`: `verifying_a_large_entity_takes_work_in_proportion_to_its_size`.

`unseen_damage_is_not_shown_to_sql_before_the_node_finds_it` is expected to fail. The next test runs the documents' check.

## Cost

A read takes one more statement, which hashes a range for each row that it looks up. A shard has at most 16,384 ranges, a
megabyte or two with ordinary keys; past about 128 MiB of rows they grow, and so does that cost. Opening, importing and
seeding sort the shard's keys.

One run each, with 200,000 entities in two shards, before and after: the import took 5.0 s and 5.4 s, 60,000 writes 2.7 s
and 2.6 s, and reopening 0.9 s and 0.6 s. A read with the other copy down took 60 ms in both. Larger tables were not measured.
