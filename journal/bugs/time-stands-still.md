# After a wrong date, `at_time` gave an old state

An independent test of suspected faults found it. The manual said that such a read was refused.

## How it showed

One node's date was a year ahead for three seconds. Every later write had that time, a read `at_time` the present gave the state from before the step, and `status` said Healthy.

## Cause

An entry's time is the latest date so far. The log had therefore passed every time of the next year, with no entry in it.

## Fix

[Hubs find the spans of time that are in doubt](../times.md#wrong-dates), and gateways refuse a time inside one. `status` says when times are ahead.

## Test

In `testing/sim/src/wrong_dates.rs`: `the_present_is_refused_while_times_are_ahead_of_it` and `misdated_times_are_still_refused_after_the_date_has_caught_up_and_a_restart`.
`crates/log/src/doubtful_times.rs` has the cases of the rule.

## Cost

After the whole log has been down for over a minute, a time inside that outage is refused for a minute. While most clocks are over 5 s behind the log, so is any time between the two.
Edition 2 adds a message, and a field to the merger's checkpoint.

## What is left

The spans live in the merger's checkpoint. Edition 1 has no room for them, so it refuses only while times stand still, and after a restart only from then on. Nor does a backup have them.
