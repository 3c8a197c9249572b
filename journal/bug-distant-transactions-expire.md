# Distant transactions expire under heavy load

## How it showed

[An earlier entry](leadership.md) foresaw it. In the simulator, west is 2 s from the others, and plain writes fill a scaled-down window in 1 s. A cold
transaction from west then expires, where without those writes it commits. That is against "round trips of up to 2 s cost only time". When they filled it in 2 s, it still committed.
It has not been run at full size.

## Cause

The certifiers' window is 10 s long, but also holds at most 128 MiB for each stripe, and 384 MiB in all. Heavy writes are paced, and take 2.7 s or more to fill the largest.
Light ones are not; by arithmetic it would take about twice the planned peak.
A distant read is half a round trip old when it is made, and a whole one by the time that it is in the log. A re-check at the gateway comes from the same
region's store, and is no fresher.

## Not fixed yet

No fix was built. An exact verdict needs every write since the read, which is the rate times the round trip, so one of three things must give:

- The window grows. It is most of a hub's memory, and every certifier must have the same.
- All writes are slowed, to the window's weight in each two of the longest round trips. One distant region would then slow the others, against promise 20.
- The re-check is made near the merger's leader, whose stores are a round trip fresher. The gateway would forward a transaction that had expired to
  a gateway there. This is the one that we would build. Gateways do not talk to each other yet.

## Test

`testing/sim/tests/flood.rs`, `distant_transactions_commit_however_fast_the_window_fills`, is expected to fail.

## Cost

None.
