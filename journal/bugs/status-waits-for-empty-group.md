# `status` said to wait for a group that would never recover

## How it showed

With two of a group's three disks empty, `status` said "Wait, and take nothing else down", for ever. An independent review found it.

## Cause

Every empty replica was reported as catching up. But with most of its disks empty a group can elect no leader, so nobody refills them.

## Fix

That is now a finding of its own, if most of a regional group is empty and it has no leader. It says to put the disks back, or else to rebuild the region, and what that gives up.

## Test

`nobody_is_told_to_wait_for_a_group_whose_disks_are_mostly_empty` in [`scale.rs`](../../crates/admin/tests/scale.rs), against stub nodes.

## Cost

None.
