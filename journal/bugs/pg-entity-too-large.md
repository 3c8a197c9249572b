# The SQL view cannot show an entity of more than 256 MiB

## How it showed

A query of `entities` that reads such an entity's `attributes` fails with "total size of jsonb object elements exceeds the
maximum". Queries that read only keys, or that leave the entity out by its key, are not affected; nor are Meridian's own reads.

## Cause

The view has one row for each entity, with its attributes in one `jsonb`, and PostgreSQL holds at most 256 MiB in one.

## Fix, in part

No scan of all entities was possible while one was that large. The view `entity_attributes` has a row for each attribute, so it shows every
entity, exactly, whatever its size.

## What was tried for `entities`

No `jsonb` is the right value for such an entity, and `json` and `text` stop at 1 GiB. Two other views were built, over one entity of 257 MiB
and a small one, both with the same `status`:

- **Null in place of the attributes.** Scans went on, but a count by `status` gave 1. That turns an error into a wrong answer, and so would leaving
  attributes out, or giving the entity several rows.
- **A type of our own, whose `->>` looks one attribute up.** The count was right. But the column no longer held the attributes, so `SELECT *` and
  drivers could not read them, and a reader without our schema in its search path had no such operator.

So a query of `entities` that reads that entity's `attributes` still fails.

## Test

`crates/stores/tests/postgres/meddling.rs`: `a_scan_by_attribute_shows_every_entity_of_any_size`,
`a_huge_entity_fails_no_query_that_does_not_put_it_together`, and `sql_reads_an_entity_of_any_size`, which is expected to fail.

## Cost

One more view. Users' indexes do not serve it.
