# With five regions, a restored stripe acked while its lost tail could still win

## Who found it
An independent test of the core, by reading. The simulator then gave the ack.

## How it showed
West was put back while the only holder of its last batch was down. Central took its new batches, and west gave a `regional` ack.
The other three regions are a majority. Had they taken the lost batch from that holder, the ack could never have been merged.

## Cause
After [a comparison that lacked a holder](restored-region-misses-a-copy.md), a stripe waited for one other region to follow it. That is enough only among three or four.

## Fix
It waits for half of the other regions, rounded down, so that the rest are no majority.

## Test
[`lost_tails.rs`](../../testing/sim/src/restarts/lost_tails.rs): `nor_while_only_one_other_region_of_five_has_its_new_batches`.

## Cost
In that case a region of five needs two others in reach, or `vouch`, before it gives `regional` acks.
