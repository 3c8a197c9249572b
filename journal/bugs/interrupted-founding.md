# A bootstrap that was interrupted could never be finished

## How it showed

An independent review lost some of the commands of `init --found`. A second run said "already bootstrapped", and `status` said to wait. A bare `start` that was killed as it bootstrapped itself never came up again.

## Cause

The commands went to all groups at once, and only once. Any group with history made a second run refuse.

## Fix

Stripes are bootstrapped first and hubs last, and each command is repeated until it is seen to be obeyed. Nothing is acked before the merger's first election, so until then a second run is allowed, and sends what is missing.
After it, every stripe is bootstrapped. A region whose hubs were left out cannot be told from one that was destroyed, so `status` says to rebuild it, which works.

A bare `start` marks a new folder with a file, `founding`, until it has bootstrapped it. It never bootstraps a folder without that mark.

## Test

`crates/cli/tests/processes/founding.rs`: `a_bootstrap_can_be_finished_from_each_of_its_steps`, `a_bare_start_that_was_killed_after_bootstrapping_its_stripe_goes_on`, `a_bare_start_does_not_bootstrap_a_folder_that_has_lost_its_log`.

## Cost

A bootstrap takes two more polls, about 100 ms.
