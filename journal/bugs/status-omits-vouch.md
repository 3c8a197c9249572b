# `status` does not advise `vouch` beside an emptied disk

## How it showed
A node was emptied and restarted during a cut, and then its whole region restarted. The region rightly waited to be compared with the others, and took no writes.
But `status` only called that node's disks copies, and said that the region still took `regional` writes.

## Cause
A stripe's replica that restarts before it has been refilled counts as a copy. Any copy in a region hid the finding that the region is waiting, because a region that was restored from copies must never be vouched for.

## A fix that was withdrawn
In 90f9dfd1, copies hid that finding only if they were on several nodes. That gave the right advice in this case, on a demo too. A second reader found that it could also give unsafe advice:

- `status` cannot tell an emptied disk from one that was rolled back, and `vouch` makes either count in full.
- It counted only the nodes that were reported as copies. A cut-off hub on a copied disk is reported as cut off, and a silent node says nothing, so a region with several copies could seem to have one.

Unsafe advice is worse than none, so the change was reverted. Only its new wording stayed: the advice for a cut no longer promises writes whatever else is wrong.

## Not fixed
A replica's status would have to say whether its disk is a copy, or was only being refilled when it restarted. Until then the runbook describes the case.

## Test
Expected to fail: [`test_vouch_is_advised_for_a_region_that_restarts_beside_an_emptied_disk`](../../testing/interop/test_vouching.py). The other regions are stopped, in place of a cut.
