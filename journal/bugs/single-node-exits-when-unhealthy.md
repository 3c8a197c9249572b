# A bare `start` that began with any symptom exited after ten minutes

## How it showed

An independent review started a node on a nearly full disk. It served reads for 592 s, and then exited.

## Cause

Its wait to say "ready" had a timeout, and that error ended the node.

## Fix

It waits for as long as it takes, and logs what it is waiting for, at intervals that double.

## Test

`crates/cli/tests/processes/founding.rs`: `a_bare_start_that_is_unhealthy_says_why_and_waits_until_it_is_not`. It sees a wait run out, after 3 s, and the node go on to be ready.

## Cost

None.
