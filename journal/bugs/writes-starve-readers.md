# A stream of writes starves those who read first

## How it showed

The API's guide warned that conditions or blind writes could keep every turn from committing, which breaks promise 21. And in long runs a few cold
transactions in a million were rejected until their 5 s ran out, which was put down to reading the most written shipment.

In the simulator, twelve callers read an attribute and commit, while 200 other calls a second set it. In 8 s they committed nothing, whether those calls were
transactions or plain writes, and whether the callers wrote that attribute or another. So the guess about the cold transactions is at least a sufficient cause.

## Cause

A read commits only if its attribute is left alone for a round trip. Turns hold back only those who both read and write it.

## Fix

The hubs have every gateway *pause* an attribute's blind writers, plain or in transactions (`certifier/turns/pause.rs`, `gateway/pauses.rs`). A pause begins when an attempt with a turn is rejected, or after four rejections
in quick succession, each by a write that had no turn and came after the rejection before. It lasts for three round trips, between 300 and 800 ms, or until a turn commits. All who wait go together, or the stream would only be
late and have no gap. If plain writes overtake several attributes of an entity at once, all of it is paused. Pauses are advisory, as turns are, and change no verdict.

Beside plain writes the three regions now commit about 11, 13 and 12 times in those 8 s, and about 200, 200 and 90 times if they only read the attribute.

A first fix had each blind transaction ask the hub for entry. It could not help those who only read, and is gone. Holding writers only while the *same* caller tried again gave 0, 0 and 13:
a near caller has used its three attempts before the furthest region has stopped.

An independent review found that a write which came just as a pause ended overtook all that had waited, so a client that did not await its acks could be left with an older value. No order is promised to such writes,
but a pause now holds until its calls have gone (`a_write_that_comes_as_the_pause_ends_overtakes_none_that_waited`). A write of other attributes still passes them.

## Not fixed yet

A reader needs a gap of its round trip, and more. Where that is a second, the gap would let any reader stop other clients' writes for longer than promise 23 allows. So there the two promises conflict, and the writers win.

In full: let the reader be a round trip R from two regions that are near each other and write the attribute with `global` acks.
Its snapshot P left them R/2 before it read, and its transaction reaches them R/2 after it was sent. No write of the attribute may be ordered between the two (promise 6), and none may be acked before it has its position (promise 1).
So a write that is sent just after P waits R, or is refused until then. Above R = 1 s that breaks promise 23. Between 0.5 and 1 s this proves nothing: our pause of 0.8 s must also cover the attempt that is already on its way.

A second reader found two premises missing. Promise 11 is needed, or a position could be reserved for the reader, and later writes acked at once. So is the rule that no clock decides a verdict, or a lease could halve the wait.
With both it holds, but only above 1 s and for `global` acks. The test is at exactly 1 s, so this stays a bug.

Writes to a `from` target are not paused, since only the certifier knows their entity.

## Test

`testing/sim/tests/rivals.rs`: `transactions_that_only_write_an_attribute_make_way_for_those_who_read_it_first`, `so_do_plain_writes` and `a_transaction_that_only_reads_a_busy_attribute_commits_in_the_end`.
`crates/roles/tests/gateway/pauses.rs` bounds the writers' wait. Expected to fail: `so_does_one_from_a_region_that_is_a_second_away`.

## Cost

While readers starve, a blind write of that attribute or entity waits for up to 800 ms, or a third of its timeout; `regional` ones too. Any client that may read an attribute in a transaction can bring that about. There is one more message, in `peer` 6.

## At the demo's distances, plain writes outlasted a turn

The test of plain writes had one seed, and passed. A change to the failure timeout redrew that run, and west had 2 commits in 8 s, beside 18 and 14; the test asks for 4.
Pauses of four and of five attempts did not help, so their length was not the cause.

A plain write is sealed only once another region has it. So west's last writes reach the log about 180 ms after the loss that pauses them, just ahead of the third attempt of west's own turn.
The turn then passed on, and the next caller had the gap. Now an attempt that a plain write beats within 300 ms of the turn's first loss is not counted. That is in log time, so every region agrees on it.

| commits in 8 s, over 40 seeds | west: least, most | the least of any region | runs under 4 |
|---|---|---|---|
| three attempts | 0, 12 | 0 | 3 |
| **not counting those** | 10, 15 | 7 | 0 |
