# `retention set forever` succeeded and committed nothing

## How it showed

An independent test of backups and retention cut a region off, set a short retention elsewhere, and ran the command in that region. It exited with 0, and the history was deleted.

## Cause

The command compared the setting with that of whichever nodes answered first, and drafted no change if it looked the same.

## Fix

Every change begins and ends with a [quorum read](../confirmed-configuration.md#commands). `retention set` also commits when the setting is the same, so that an earlier command which timed out cannot take effect after it.

## Test

`crates/cli/tests/processes/configuration.rs`: `commands_do_not_take_the_word_of_a_cut_off_region`.

## Cost

The command must reach most hubs of most regions, and takes 10 s to say that it cannot. Setting the retention that a cluster already has now ends the cluster file's say too.
