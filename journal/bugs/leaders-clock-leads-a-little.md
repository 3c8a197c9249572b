# The leader's clock can put times a little ahead

## Who found it
A review of the documents. Promise 28 had been reworded to allow it.

## How it shows
If the merger's leader is ahead by up to 250 ms, entries get its date. `at_time` then gives a state that is too early by as much.

## Cause
Another hub's date is stale by the time that it arrives. So the leader uses its own, if that is at most 250 ms past what a quorum has reached.

## Not fixed
A leader that is 100 ms ahead, on instant links, hears just what a right one hears over links of 100 ms.

| option | why not |
|---|---|
| Always use the quorum's date | With right clocks, every time is then early by a one-way trip. An entry can be dated before its request was sent, and `at_time` shows a write that did not exist yet. |
| Allow the measured round trip, and not 250 ms | It narrows the error to 40 to 120 ms, and cannot remove it. It was not built. |

## Test
[`calendar.rs`](../../crates/log/src/calendar.rs): `a_leader_whose_date_is_a_little_ahead_is_outvoted` is expected to fail.
