# `status` did not advise `vouch` beside an emptied disk

## How it showed
A node was emptied and restarted during a cut, and then its whole region restarted. The region rightly waited to be compared with the others, and took no writes.
But `status` only called that node's disks copies, and said that the region still took `regional` writes.

## Cause
A stripe's replica that restarts before it has been refilled counts as a copy. Any copy in a region hid the finding that the region is waiting, because a region that was restored from copies must never be vouched for.

## Fix
Copies hide that finding only if they are on several nodes. One node's copy is checked by its peers, once they have stopped waiting. The advice to vouch is still only for an operator who is sure that no disk was put back, and the copy is listed first.
The advice for a cut no longer promises writes whatever else is wrong.

## Test
`copied_disks_on_one_node_do_not_hide_that_its_region_waits_after_a_restart`, in `crates/admin/src/diagnosis.rs`. The case was also run on a demo, before and after the fix.
