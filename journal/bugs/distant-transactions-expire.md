# Distant transactions expire under heavy load

**Since [the one flow control](../reported-capacity.md):** the conflict window is a resource whose capacity is known in advance, so `distant_transactions_commit_as_a_flood_begins` passes. A backlog's merge now [takes its part of that capacity](#a-backlog). The other sections describe the code before both.

## How it showed

[An earlier entry](../leadership.md) foresaw it. In the simulator, west is 2 s from the others, and plain writes fill a scaled-down window in 1 s. A cold
transaction from west then expires, where without those writes it commits. That is against "round trips of up to 2 s cost only time". When they filled it in 2 s, it still committed.
It has not been run at full size.

## Cause

The certifiers' window is 10 s long, but also holds at most 128 MiB for each stripe, and 384 MiB in all. Heavy writes are paced, and take 2.7 s or more to fill the largest.
Light ones are not; by arithmetic it would take about twice the planned peak.
A distant read is half a round trip old when it is made, and a whole one by the time that it is in the log. A re-check at the gateway comes from the same
region's store, and is no fresher.

## Fix

An exact verdict needs every write since the read, which is the rate times the round trip. The window is most of a hub's memory, so the rate gives way. While the log grows at four fifths of the
window's weight in two of the longest round trips, or faster, a hub in each region tells its gateways (`certifier/window.rs`). Each then limits its writes and heavy transactions: to an equal share of that rate at first,
to less while it goes on being told, and to more afterwards (`gateway/window_pace.rs`).

The other way was to re-check a transaction near the merger's leader, whose stores are a round trip fresher. It would slow nobody, but gateways do not talk to each other.

## A backlog

A merge passes no gateway, so it could still fill the window. The merger's leader now paces it by weight too (`log/backlog.rs`), going by the furthest region that is *open:* one that is catching up has no transactions to lose.
It leaves the window one and a half round trips, where callers alone leave two. They keep three fifths of their rate meanwhile, and the backlog has all that they do not use.
With two round trips no transaction expired either, but the test's backlog was not merged within the 46 s that it allows.

The price is that such a merge can be slower than it was written, and so take over four times the cut's length. At 120 ms the limit is over 700 MB a second, and does not bind.
A window that kept only hashes of its older writes [would have no such limit](../window-weight.md), and is not built.

## Test

`testing/sim/tests/flood.rs`, `distant_transactions_commit_however_fast_the_window_fills`; and in `crates/roles/tests/gateway/admission.rs`, `writes_are_slowed_while_the_window_fills_and_one_busy_gateway_then_gains_on_its_share`.
In `testing/sim/src/progress/bursts.rs`: `distant_transactions_commit_as_a_flood_begins` and `and_while_a_backlog_is_merged`.

## Cost

A distant region slows every region's writes. With one 2 s away and the largest window, they are held to about 77 MiB a second, or 300,000 small writes. At 120 ms the limit is over a gigabyte a second.
If it is a merge that fills the window, live writers are slowed in vain, to as little as an eighth of that.
There is one more message, in `peer` 6.
