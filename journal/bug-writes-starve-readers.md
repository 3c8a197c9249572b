# A stream of writes starves those who read first

## How it showed

The API's guide warned that conditions or blind writes could keep every turn from committing, which breaks promise 21. And in long runs a few cold
transactions in a million were rejected until their 5 s ran out, which was put down to reading the most written shipment.

In the simulator, twelve callers read an attribute and commit, while 200 other calls a second set it. In 8 s they committed nothing, whether those calls were
transactions or plain writes, and whether the callers wrote that attribute or another. So the guess about the cold transactions is at least a sufficient cause.

## Cause

A read commits only if its attribute is left alone for a round trip. Turns hold back only those who both read and write it.

## Fix

For transactions. One that writes a hot attribute without reading it now asks the hub for entry. It is let in at once, unless callers are queued and the last attempt with
a turn was rejected. It then waits until a turn commits, or for 300 ms. All who wait go together, or the stream would only be late and have no gap.
The three regions now commit 6, 8 and 13 times in those 8 s.

Holding writers only while the *same* caller tried again gave 0, 0 and 13: a near caller has used its three attempts before the furthest region has stopped.

## Not fixed yet

Plain writes, and writes to a `from` target, are not held back; and 300 ms is too short a gap where round trips are over 150 ms.

Plain writes could ask for entry in the same way, but it would not help the cold transactions, which only read the attribute and so have no turn.
To queue those would be worse than the bug: a thousand readers a second of an attribute that changes once a second would be held to 15. The design that we would try:
the hubs count each client's consecutive rejections on a field, and after five, have the gateways pause its writers for two round trips, at most once a second.
It was not built. It would let any reader delay other tokens' plain writes, `regional` ones too.

## Test

`testing/sim/tests/rivals.rs`: `transactions_that_only_write_an_attribute_make_way_for_those_who_read_it_first`. Expected to fail: `so_do_plain_writes` and
`a_transaction_that_only_reads_a_busy_attribute_commits_in_the_end`.

## Cost

A transaction that only writes a hot attribute takes a round trip inside its region, and up to 300 ms more while readers are being beaten. An attribute that
nobody reads first is never hot. `TurnRequest` changed, in `peer` 6.
