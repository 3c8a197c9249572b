# A cut-off region says `unknown` of an id that was too old before the cut

## Who found it
An independent attempt to break [the fix for `too_old` and rebuilds](too-old-write-runs-after-rebuild.md), which caused it.

## How it showed
An id was ruled out, and that was folded. Its region was then cut off, and took another write. A resend under the old id timed out as `unknown`.

## Cause
The leader waits until all that it has committed is folded. Its table does not say which batch ruled an id out.

## Fix
The table notes the batch that last moved each name's floor or newest stamp, and the last that raised a horizon ([`ruled_out.rs`](../../crates/replication/src/dedup/ruled_out.rs)). The leader waits only for that one.
Every replica has them, so an election loses nothing. They are not stored: what a checkpoint brings counts as of that checkpoint.

The first draft gave a wrong answer. A leader can take a write while the one that settles its id has yet to commit, so it runs *after* the floor has passed it. That batch now counts too.

## Test
`a_cut_off_region_says_too_old_of_an_id_that_was_ruled_out_before_the_cut`, and those after it, in [`stripe.rs`](../../crates/log/tests/stripe.rs).

## Cost
Eight bytes for each client name.

## What is left
Only the last batch is known. So a resend still waits if its own name has settled more, or sent a newer stamp, since the cut; and a stale stamp waits if the stripe has forgotten another name since.
To know more takes two more copies of each name's marks, or a second table of what is folded. `so_it_does_though_the_same_client_has_settled_more_since` is expected to fail.
