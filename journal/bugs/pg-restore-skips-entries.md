# A restored PostgreSQL copy skipped entries

## How it showed

An independent review ran `pg_restore` under a running node. The entries between the dump and the restore were never
applied, and with the other copy down a slot was claimed twice.

## Cause

A shard's transactions were fenced by its boot id alone, and a dump taken since the node started has that id. The writer
then set the position from memory.

## Fix

A write requires the shard's row to have the header and the checksum that this boot last wrote, and a read requires it
to be no older than what was committed. That also covers a failover to a lagging standby. The copy is then opened again,
and goes on from what the tables hold.

A restore of one table, or in several transactions, leaves rows that do not match the header. [The trigger and the
checksum](pg-lost-rows-are-served.md) catch that. The fencing token includes the identity of the trigger, so
replacing the table or turning the trigger off ends the lease too.

An independent review then stopped `pg_restore` between the two tables, and `entities` showed no rows at the dump's
position. A restore makes the trigger last, so the view now refuses while the trigger is missing or off.
A restore of data only, with `--disable-triggers`, still showed that between the two tables, since it turns off one table's
triggers at a time. It does not put them back as `ALWAYS`, so the view now asks for that of both tables' triggers.

## Test

`crates/stores/tests/postgres/meddling.rs`: `a_restore_under_a_running_copy_skips_nothing`,
`sql_shows_nothing_half_way_through_a_restore` and `sql_shows_nothing_between_the_tables_of_a_restore_of_data_only`.

## Cost

Each SQL transaction takes one more table lock, and looks the trigger up. The `postgres` format is now version 5.
