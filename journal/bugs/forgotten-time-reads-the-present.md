# A time that was past the retention was answered from the present

## How it showed

Four of the simulator's first 60 runs with a retention failed: a read or a search `at_time` gave the newest state, and no error.

## Cause

The archive rightly said `TooOld` when it was asked for the position of a time that it had forgotten. But the gateway took only an exact position for fixed. If the archive was
ahead of it, it tried the call again at the archive's newest position. The process test wrote nothing meanwhile, so its archive was never ahead.

## Fix

A time fixes a call's snapshot, as a position does.

## Test

`crates/roles/tests/gateway/retention.rs`: `a_time_that_the_archive_has_forgotten_is_not_answered_from_the_present`, and the simulator's seeds from 490000000.
