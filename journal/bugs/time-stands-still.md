# After a wrong date, `at_time` gave an old state

*[One definition of time](../dated-by-a-quorum.md) has since replaced the rule and the tests that this describes.*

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

## In backups and restored clusters

A backup had no record of the spans, so `restore --at-time` and a restored cluster went by the entries' wrong times.

A gateway's status now has its [caveats](../../crates/model/src/caveats.rs): the times that it refuses, and the entries of earlier restores. Each run of `backup` asks for them once it has copied, and writes them in `backup.json`.
They replace the last run's, since some doubts pass; a run that cannot confirm where the log ends only adds to them. A restore puts those that touch its history in [the former log](../former-log.md), cut off at its own time, and the new gateways refuse them in turn.

Keeping them in the archive was the other choice. It hears only entries' times, and not the hubs' date, so the feed and three more formats would have changed.

The tests are in `testing/interop/test_misdated_backups.py`. It costs one more poll in each run. A doubt that would have passed, such as that about an outage of the last minute, stays for good in a cluster that is restored from a backup of that moment.

## What is left

The spans live in the merger's checkpoint. Edition 1 has no room for them, and no message that 0.2.0 could read. So it refuses only while times stand still, and after a restart only from then on.
Its backups know no more than it does, and those that 0.2.0 wrote last know nothing.
