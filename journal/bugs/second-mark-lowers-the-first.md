# A transaction's second mark lowered its first

## Who found it
An independent test of the clients and connectors.

## How it showed
A transaction set `status` as of 200, and a note as of 100. Both got the mark 100, so a scan as of 150 undid `delivered`.

## Cause
A transaction leaves one mark on each entity, and that is the last one that it gives.

## Fix
A gateway refuses a transaction whose marks for one named entity fall. Taking the highest was turned down: the note would then lose a right write as of 150, in silence.

## What is left
A write through a pointer names no entity until it is certified, so there the last mark still counts.

## Test
[`falling_marks.rs`](../../crates/roles/tests/gateway/falling_marks.rs): `a_transaction_whose_last_mark_would_lower_an_earlier_one_is_invalid`, which failed first.

## Cost
Such a transaction must give the entity one mark.
