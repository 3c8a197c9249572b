# In the middle of an upgrade, `vouch` ended no wait

An independent attempt to break [the fix of `vouch`](true-vouch-then-old-disk.md) found it. That fix caused it, and no release had it.

## How it showed
A suspended node came back on 0.2.0, beside one upgraded survivor and one dead. The new command failed, and the old one changed nothing.

## Cause
The command sent its waivers to the old node too, which refuses a command that it does not know. It stopped there, so the later groups had none.

## Fix
A replica of 0.2.0 takes the word for its disk as a waiver. So it is sent that word in the waiver's turn, and no sooner. The silent node must still be named with `--stopped` first.
Ignoring the refusal would have been shorter, but would also have hidden a waiver that a new node had not taken.

## Test
`test_a_suspended_node_takes_the_place_of_a_dead_one[True]` in [`test_vouching.py`](../../testing/interop/test_vouching.py). CI has no binary of 0.2.0, so a proxy reports that edition and refuses waivers.

## Cost
A replica of 0.2.0 waives as it always did, without leaving its term. The command of 0.2.0 still cannot end this wait on an upgraded node, since it never asks whether the silent one has stopped.
