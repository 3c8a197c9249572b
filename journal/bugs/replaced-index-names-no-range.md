# A page of a replaced index is told no range

## Who found it
A review of the documents. Promise 3 had been reworded to allow it.

## How it shows
A search is paged, and its index is replaced and deleted between two pages. The next page is `too_old`, with no `kept`.

## Cause
The gateway refuses it from the configuration alone, and does not know which positions the new index keeps.

## Not fixed
Asking the new index would give a range, but one that may include the refused position: it is the order of the hits that has gone. The message says to search again.

## Test
[`resharding.rs`](../../crates/roles/tests/gateway/resharding.rs): `a_page_of_a_replaced_index_is_told_what_is_kept` is expected to fail.
