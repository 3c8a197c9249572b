# `as_of` in the libraries, the files and the checkers

[The rule](as-of.md) lets a write lose. Everything that read the log as "the last write wins" could then go wrong in silence: followers, exports, the console and two checkers.

## Followers

No library asks for marks on its caller's behalf, so an old program's watch fails at the first such write. The libraries' own watches were easy to miss.
The search for a forgotten id reads the stream, and would have failed there too. It needs only ids, so it always asks for marks.
A gateway of 0.3.0 refuses that option. Asking again without it would be a fallback in four languages, for a rare call during an upgrade, so the changelog says to upgrade the nodes first.

A library took one success in a call of many writes as proof that another write, which was `invalid`, had never run. That is false of a time, since each gateway has its own clock. Such a write now stays unknown.
So does one with a number, since a gateway that has yet to hear of edition 3 calls that `invalid` too.

## A missing time

JSON's `null` first counted as no `as_of`, as it does for any optional field. But JavaScript sends it for a date that it could not parse, and that write then replaced anything. It is now `invalid`, unless the other of the two fields has the mark, since some serializers write every field.
No library could send it: Python and Java refuse `None` and `null`, Go's zero number and zero time are `invalid`, and Rust has no such value. gRPC cannot tell a field that was forgotten from one that was not meant.

## Exports

| where marks could go | why not, or why |
|---|---|
| a column for each attribute | It halves the 10,000 attributes that an export may have, and needs the file's metadata, which DuckDB drops. |
| a second file | An import could be given only one of the two. |
| **one column of JSON, with a fixed name** | It survives any tool and any format, and can name removed attributes. The price is one reserved name. |

An import puts a batch in a transaction if any of its rows sets a `transactional` attribute. A transaction always wins, so a marked row in that batch would have replaced newer values.
Those rows now never share a call. A file whose rows alternate between the two kinds makes a call for each, which is slow and has not been measured.

A time that is too far ahead stops an import, and is not a bad row. A resumed import counts writes, so which rows are bad must not depend on the clock.

## The benchmark's checker

It found a value by looking up the last write. With marks that would be a walk back over all of a busy attribute's writes, for each read.
So it keeps, beside each version, the write that then stands. An attribute that never had a mark keeps nothing more.

A write with no known position used to stop mattering at the next placed write. Now it may have a greater mark, or may have cleared one, so it matters until a write that cannot lose.
With a subscriber nothing is in doubt. `late-scans.toml` at half scale, for 45 s with a cut of 25 s, had 112,283 answers checked, none unchecked, and no breach.

## The audit

Its first run with marks reported six breaches, all of them its own. It dropped a `null` that came with its entity's removal as having no effect, but with a `set_as_of` that leaves a mark.
