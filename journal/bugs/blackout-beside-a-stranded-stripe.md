# A blackout beside a stripe with two empty replicas can stop the log

## Who found it
A sweep of the simulator's changes of machines: one seed of 7,200. It is 400950550, and fails on 84c7961f and 4d554a0a.

## How it shows
One replica of a stripe is joining on a new node, and another's disk is lost. The log is trimmed past both. Then every region loses power. Nothing commits again, and the merger passes a thousand terms in two minutes. Nothing is lost: the old holder and the third replica have the data.

## Cause
This is read from the seed's last statuses.
After a blackout the merger needs that region's hubs, which take no fold until the stripe has a quorum. That needs the old holder back, and a steward can ask for that only through the log.
`vouch` recalls such a replica, but only while every hub of most regions is `starting`: see `is_blacked_out` in `crates/steward/src/recall.rs`. Here one hub in each of two regions was `behind`.

## Not fixed
No fix was built. A recall is unsafe if any leader has outlived the blackout, so that rule cannot simply be relaxed.

Later changes redrew the seed, which now passes and shows nothing. Three stories did not reproduce it, on six seeds each: the disk lost a second before the blackout; the same with a hub of another region down; and with two hubs restarted early. None trimmed the log. So it has no test.
