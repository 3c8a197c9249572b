# Seeding never ended on a slow disk

## How it showed

With syncs of 0.7 s, a key-value copy threw away what it had at 25 MiB, six times over.

## Cause

One restore job can load 32 MiB. The recipient's window was full meanwhile, so it pulled nothing, and the donor's lease
of 30 s ran out at the same place each time.

## Fix

The recipient's [probes](seeding-collapses-on-a-slow-link.md) renew the lease, also while it is busy. They stop if
one chunk takes it 15 minutes, so that a stuck disk does not hold the donor's files for ever.

## Test

`crates/stores/tests/replica/seeding.rs`: `a_recipient_that_is_slow_to_restore_keeps_its_lease`.

## Cost

A donor keeps its checkpoint, and the old files behind it, for longer.
