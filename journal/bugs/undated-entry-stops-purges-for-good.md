# One undated entry kept every later purge from ending

## Who found it
An independent test of the operator's tools.

## How it showed
A quiet cluster had one undated write. `purge` and `reshard --archive` then waited for ever, with `status` healthy, and so did those of a cluster that was restored from it.

## Cause
The mark that ends an undated span may repeat a position. A replay took that for a damaged piece, and asked for it again without end. The same check had been eased for a seeding, and not here.

## Fix
A replay accepts such marks.

## Test
[`archive/tests.rs`](../../crates/stores/src/archive/tests.rs): `an_undated_span_ends_there_in_an_archive_that_is_replayed`, which failed first.

## Cost
None.
