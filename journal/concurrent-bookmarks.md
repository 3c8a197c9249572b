# Bookmarks for concurrent calls, with no library

## The problem

The guide, the proto and the OpenAPI file all said to send "your newest" bookmark. Bookmarks are opaque, so a program can only take that to mean the last answer's.
A Node program that did so, beside two concurrent readers, missed its own write 50 times in 50: a read that began before the write was answered after it.

## The options

| option | why not |
|---|---|
| Bookmarks that sort as text, so that a program keeps the greatest | They have no total order. Regional writes in two regions, or two branches of the log, each need to be kept. |
| A call that joins two bookmarks | It costs a round trip, and its own answer races with the others. |
| A list in the request: a JSON array, and a repeated field numbered above 1000 | It would be a second spelling of what commas already say, and older gateways would refuse it. |
| **Several bookmarks joined by commas, and a set in the program** | Chosen. |

The first guess was that the API needed a new form. It did not: every released gateway joins bookmarks that have commas between them, in HTTP and gRPC, and the Python and Go clients rely on that.
What was missing was the rule that keeps the set small and right, which only those clients' sources had: send the whole set, and replace only what was sent with the answer's.
The documents now give that rule, and no longer say "newest". No format changes, so old clients and old gateways are unaffected.

`testing/interop/test_bookmarks.py` runs the guide's own lines over both protocols, with a write that overtakes a read during a cut.
