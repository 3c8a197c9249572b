# Hubs that have all restarted wait for an absent region, though their stripes kept running

## How it showed

It is the price of closing a fork. [A region that restarts whole waits](bug-restored-region-forks-log.md) while another is away, and at first its stripe replicas, if they had kept running, could vouch for its hubs.
An independent review had those replicas hear nothing while the hubs helped to commit a transaction, and then put the hubs back to snapshots. The replicas vouched for them, and the verdict was lost.

## Cause

Hubs commit transactions without their stripes. So a stripe replica knows how far the hubs had got, but not that they got no further.

## Not fixed yet

The fork is closed: stripe replicas no longer vouch for hubs. But now three hubs that restart together wait like a whole region, which goes beyond promise 19's one exception. A right answer comes first.
To let them go on, a hub would have to stop voting whenever its stripes no longer hear it. That has not been tried.

## Test

In `testing/sim/src/restarts.rs`, `most_of_a_stripe_that_was_out_of_touch_does_not_vouch_for_hubs` and `nor_does_a_whole_stripe_that_was_out_of_touch` show that the fork is closed.
`hubs_that_have_all_restarted_beside_running_stripes_need_no_operator` is expected to fail.

## Cost

While another region is away, such hubs give no ack until it is back, or `meridian vouch` is run. `status` says so.
