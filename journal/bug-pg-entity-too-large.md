# The SQL view cannot show an entity of more than 256 MiB

## How it showed

A query of `entities` that reads such an entity's `attributes` fails with "total size of jsonb object elements exceeds the
maximum". Queries that read only keys, or that leave the entity out by its key, are not affected; nor are Meridian's own reads.

## Cause

The view has one row for each entity, with its attributes in one `jsonb`, and PostgreSQL holds at most 256 MiB in one.

## Not fixed yet

No value of that type is the right one. Showing null, leaving attributes out or giving the entity several rows would each
turn the error into a wrong answer: a count by `status` would miss the entity, or count it twice. `json` and `text` stop at
1 GiB, and an entity has no limit. So the query fails. Each attribute of such an entity has a row in `versions`, and
[can be read there](../docs/operations/postgres-and-s3.md).

## Test

`crates/stores/tests/postgres/meddling.rs`: `sql_reads_an_entity_of_any_size`, which is expected to fail, and
`a_huge_entity_fails_no_query_that_does_not_put_it_together`.

## Cost

None.
