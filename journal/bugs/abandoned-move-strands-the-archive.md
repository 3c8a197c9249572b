# A move that is given up leaves no archive that can follow the log

## How it showed
An independent test of the operator's tools suspected it from the code. It filled a region's disks, replaced a machine, and stopped the new one as it took over the only archive. Real processes did not show it in four runs, perhaps since no checkpoint fell inside the hand-over. The test below did.

## Cause
From `handing over` on, stripes trimmed the log behind the new copy. An old one that had stopped saving could then not go on, if the role was given back.

## Fix
A new copy's saves count only once its move has ended, which is when it can no longer be dropped. The steward could instead have waited for the new node, but that may never return.

## Test
`crates/roles/src/stripe/saves.rs`, `the_log_is_kept_for_a_moving_copy_until_it_can_no_longer_be_given_back`.

## Cost
Where the moving copy is one that the log waits for, the log is kept through the last two stages of its move.
