# A region that returned as another went down held up the log, and could fill its disks

## How it showed

An independent review cut all three regions off until their backlogs were full. East and west merged theirs for a while. Then west went
down and central returned, over slow links. The log stood still while central caught up, and central's logs outgrew their disks.

## Cause

Every quorum then needs central, and its gates admit no fold until it has all that the earlier ones name.

East and west had each filled its spare room with the other's backlog. Central had as much room, and had to take in both parts, since
nothing is trimmed until two windows of log time after it is folded.

## Fix

A replica [divides its room](../../crates/roles/src/intake.rs) among all the regions that are not caught up, and not only those that it is
hearing from. So whatever the others fold in two windows fits on a third disk of the same size.

## Not fixed yet

The log still waits until the late region has what was committed without it. A `global` ack or a verdict means that the data is in
two regions, and a mirror is one unbroken tape, so east's new writes cannot be safe before central has east's older ones. Only west's part could be
skipped, by a gate that passed whatever is committed. But then east would hold the only reachable copy of that part while the
cluster looked well, and a rebuild of west counts on any later commit having made a second one. We judged the wait to be the lesser harm.

## Test

`testing/sim/src/progress/backlogs.rs`: `three_backlogs_fit_when_one_region_returns_late`. Expected to fail:
`the_log_goes_on_while_a_late_region_catches_up`.

## Cost

While one region of three is away, a backlog that does not fit at once is merged in parts half as large, and so takes twice as long.
