# Hubs that have all restarted wait for an absent region, though their stripes kept running

## How it showed

It is the price of closing a fork. [A region that restarts whole waits](restored-region-forks-log.md) while another is away, and at first its stripe replicas, if they had kept running, could vouch for its hubs.
An independent review had those replicas hear nothing while the hubs helped to commit a transaction, and then put the hubs back to snapshots. The replicas vouched for them, and the verdict was lost.

## Cause

Hubs commit transactions without their stripes. So a stripe replica knows how far the hubs had got, but not that they got no further.

## Now a stated rule

The fork is closed: stripe replicas no longer vouch for hubs. But now three hubs that restart together wait like a whole region, which falls under promise 19's second exception: their quorum would rest on disks that may be old.

These ways to let them go on were worked through, and none was built:

- *A lease:* a hub stops voting when its stripes have not heard it lately. It can still vote between the last message that they heard and the end of the lease, and be put back to before that.
- *A reservation:* stripes are told in advance how far the hubs may go. An intact disk ends short of that just as an old one does.
- *The region that is in reach* cannot speak for the hubs, which may have committed with the absent one.
- *Witnessing only elections* is enough for the merger if its leader is in reach and has not restarted, but not for the sequencer, whose newest blocks may be only in the absent region.

So a witness must hear of each block and each vote *after it is synced and before it counts*. That is safe, but it puts a round trip to most of a stripe into every commit twice, adds messages to every fold, and
stops transactions whenever that stripe is down.

**No fix can narrow the wait to regions that restart whole.** Promise 19 has a region commit while any one machine is out of touch. If all the others then restart, that machine remembers the same whether or not they were put back,
and it may be next to be restored. So at best most of a stripe could vouch, and only if it had witnessed every commit.

A second look found a cheaper witness, which was not built either. A hub would hold back each sync until most of a stripe had heard of it, but only *while another region is away*, and would need that stripe's leave to stop doing so.
A healthy cluster would pay nothing, and hubs that restart well into an outage could prove their disks intact. But it does not help if they restart as the outage begins. Each boot of a hub would wait for a stripe before it could vote,
and one hub's proof would not speak for the other two, which is how [one of the forks](restored-region-forks-log.md#one-witness-was-not-enough) began. That is a new protocol under every ack, to save one command.

## Test

In `testing/sim/src/restarts/in_part.rs`, `most_of_a_stripe_that_was_out_of_touch_does_not_vouch_for_hubs` and `nor_does_a_whole_stripe_that_was_out_of_touch` show that the fork is closed.
`hubs_that_have_all_restarted_say_that_they_wait_and_go_on_at_the_operators_word` shows the wait and its end.

## Cost

While another region is away, such hubs give no ack until it is back, or `meridian vouch` is run. `status` says so.
