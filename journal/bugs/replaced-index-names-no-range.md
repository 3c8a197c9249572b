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

## What was tried
The gateway was made to name a range, in two ways. In the test, the page and the head are both at 30, and a new search at 30 is answered by the new index.

| range | it said | why not |
|---|---|---|
| the head alone | 30 to 30 | It refuses position 30, and says that 30 is kept. |
| all after the page | 31 to 30 | It is empty, and 30 is kept. |

Each makes the expected failure pass, and neither was kept. No range can be right here: a true one includes the page's position, and one that explains the refusal leaves it out.
Where the new index has dropped that position too, a range could be given. The rest would need the page itself, which an unsorted search cannot get from an index with another order.
