# The leader's clock can put times a little ahead

*[One definition of time](../dated-by-a-quorum.md) has since replaced the rule and the tests that this describes.*

## Who found it
A review of the documents. Promise 28 had been reworded to allow it.

## How it shows
If the merger's leader is ahead by up to 250 ms, entries get its date. `at_time` then gives a state that is too early by as much.

## Cause
Another hub's date is stale by the time that it arrives. So the leader uses its own, if that is at most 250 ms past what a quorum has reached.

## Not fixed
| option | why not |
|---|---|
| Always use the quorum's date | With right clocks, every time is then early by a one-way trip. An entry can be dated before its request was sent, and `at_time` shows a write that did not exist yet. |
| Allow the measured round trip, and not 250 ms | It narrows the error to 40 to 120 ms, and cannot remove it. It was not built. |
| Have each voter hold its vote until its own date has reached the fold's, for at most 250 ms | A second reader proposed it, and it would do: every quorum has a right clock outside the leader's region. It was not built. While one region is away, a slow clock in another would add 250 ms to every commit. |

## Test
[`calendar.rs`](../../crates/log/src/calendar.rs): `a_leader_whose_date_is_a_little_ahead_is_outvoted` is expected to fail. It shows the fault in the calendar, so a fix in the voters would need a story instead.
