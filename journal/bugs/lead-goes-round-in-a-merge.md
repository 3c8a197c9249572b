# After a three-way partition, the log could stand still while the merger's lead went round

## How it showed

An independent check cut all three regions off, flooded them with `regional` writes, and killed nodes as they merged, on a machine
with a load of 150. For 40 s after the last kill the merger had a new leader every two seconds, and committed nothing.

## Cause

When every region had a backlog, and none was short of room, backlogs were folded with no limit. So a leader proposed up to 200
folds of its own, 800 MiB, which no other region had yet. If one fold took over a second to cross, it stalled and stepped down. Its
region had the longest log, and won again. But a new leader commits nothing until a record of its own term has passed the gates, behind
all of those. Meanwhile no restarted hub could be registered, and no log time passed.

## Fix

A backlog is [always folded only as far as some quorum is ready](../../crates/log/src/backlog.rs), but for its last round trip's worth.
That also covers the time in which only single hubs have caught up.

## Test

`testing/sim/src/progress/backlogs.rs`: `the_log_goes_on_while_three_backlogs_cross_slow_links`.

The check was run again, with a development build at a load of 190. The log grew in every 8 s, and no answer was wrong. The lead still
moved every few seconds, nearly always by transfer, and west opened only 133 s after the last kill, past the check's limit of 120.

## Cost

While no region is caught up, a fold of a backlog waits for the voters' next reports: a heartbeat and half a round trip.
