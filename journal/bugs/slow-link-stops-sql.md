# A backend that was reading from a slow link was taken for hung

## How it showed
An independent test of PostgreSQL had a link of 4 Mbit/s and `connect_timeout=2`. A transaction of 1.8 MB was sent again for ever.

## Cause
[The watchdog](pg-hung-backend.md) left any backend that waited for its client at two probes. So does one that is still reading a statement.

## Fix
Inside a transaction, a backend has 60 s, which is what the server gives a silent writer. Large statements are sent only there.

## Test
`testing/interop/test_postgres_upkeep.py`, `test_a_backend_that_reads_from_a_slow_link_is_kept`.

## Cost
A connection that is lost inside a transaction is left after a minute, and not two timeouts. A statement of about 4 MiB must still cross in that minute.
