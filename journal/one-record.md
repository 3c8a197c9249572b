# One record for HTTP and the libraries

Calls through the Go, Python and Rust clients, gRPC and SQL had a checker of their own, with its own replay of the log and its own rules of order. A rule that the audit gained never reached it.
Those recorders now write [the audit's record](../testing/interop/recorded_rows.py), and [14 of the audit's checks](../testing/audit/library_checks.py) judge it. One rule had no counterpart, and moved: every caller must commit something.

| option | result |
|---|---|
| Put a recording proxy between each library and its gateways. | Not tried. It would show what the library sent, and not what it told its caller. |
| Run the libraries inside `run.py`. | Not tried. The audit would then need Go, gRPC, PostgreSQL and the product's own client. |
| Write a row for each call of a library, with the tag that it writes as its id. | Chosen. The checks gained three cases: a read with no versions, a link that is never resent, and a function that only reads. |

## Nothing is lost

All 18 of the old plants are still planted, and caught. Two more cover stores that differ, and a function's result that never committed.
The audit's checks are also stricter. They compare a rejection's conflicts and values, place `regional` acks in the order of bookmarks, and hold a link to the position that its library returns.

## A wrong guess

A function that only reads was first recorded as a `latest` read at the position that its library returns. Seed 14902 failed that rule once, with the right value.
Go returns the position of the snapshot, as its documents say, where Python returns that of the later read which confirmed it. Promise 6 is about the values, as the old rule was.
So they must now hold both at the returned position and at every earlier `global` ack's, if that is later.
