# A new gateway showed an old store's marker

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
During an upgrade from 0.4.0, a scan with marks listed the attribute `_meridian/erased`.

## Cause
The filter had moved from the encoders [into the stores](export-with-marks-drops-an-entity.md), and a store of 0.4.0 has none.

## Fix
The encoders filter too.

## Test
[`protobuf.rs`](../../crates/api/tests/encodings/protobuf.rs): `no_encoding_shows_a_marker_that_a_store_has_given`.

## Cost
Eight lines, which can go when 0.4.0 no longer upgrades directly.
