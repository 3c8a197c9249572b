# A cut-off region says `unknown` of an id that was too old before the cut

## Who found it
An independent attempt to break [the fix for `too_old` and rebuilds](too-old-write-runs-after-rebuild.md), which caused it.

## How it showed
An id was ruled out, and that was folded. Its region was then cut off, and took another write. A resend under the old id timed out as `unknown`.

## Cause
The leader waits until all that it has committed is folded. Its table does not say which batch ruled an id out.

## Not fixed yet
Each floor and horizon would need the batch that raised it, or the leader a second table of only what is folded. Neither was built.
The fix that caused it stays: this costs only time, where the old bug gave a wrong answer.

## Test
`a_cut_off_region_says_too_old_of_an_id_that_was_ruled_out_before_the_cut`, in [`stripe.rs`](../../crates/log/tests/stripe.rs), is expected to fail.
