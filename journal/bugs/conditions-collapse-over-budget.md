# Conditions on a busy entity collapsed

## How it showed

"If `depot/1.closed` is absent, add 1 to ten counters" conflicts with nothing. An independent review got 400 commits a second of 400 offered, and 130
of 1,500. Beside 2,000 plain writes a second to other attributes it got none.

## Cause

To learn that an attribute was not written, a certifier or a screen scanned every write to its entity since the pre-read, and charged for each
attribute passed. Over budget, the transaction came again as a heavy one, waited in the pacer, and had yet more to scan.

## Fix

`RecentWrites` now also chains each attribute of each write, and each removal, by a hash of key and name. A named attribute is looked up, and only
what is found is charged. The charge depends only on the writes to that field in the span, so it is the same on a hub that has rebuilt its index, and
on a screen that is ahead.

A read of a whole entity still scans. Any attribute that it passes is a conflict, so that can delay only a transaction that is rejected anyway.

## Test

`crates/certifier/tests/stories/busy.rs`, `a_condition_on_an_idle_attribute_is_within_budget_however_busy_the_others_are`. In
`crates/certifier/src/recent/tests.rs`, the index is compared with a replay of the span on random input, with hash collisions forced, and two indexes
with different histories must charge alike.

## Cost

Eight bytes, a hash and a store for each attribute, in each screen and certifier, and 2 MiB more for each index. Each stripe replica also counts its
writes' attributes, so that the conflict window's weight includes the index. By arithmetic, a window that is bounded by weight is about a sixth
shorter for writes of ten attributes and 300 bytes. Throughput was not measured. The `records`, `checkpoints` and `peer` formats change.
