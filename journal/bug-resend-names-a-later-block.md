# A resent write's bookmark was refused as lost, though the write survived

## How it showed

In an independent check on 5e1b5ca5, a `regional` write in central timed out. Central was then cut off, and a resend 0.1 s after the first send was acked. Central was destroyed and rebuilt.
The write had been merged, and was in the log. But two later calls with the resend's bookmark got `invalid`, which said that it covered lost writes.

No data was lost. But that error is how a client learns that its write is gone, and one that makes the write again under a new id makes it twice. [D4](../docs/guide/promise-list.md) says that every other bookmark still works.

## Cause

A resend [waits for its ack](../crates/log/src/stripe/acks.rs) like a new write, and is answered with the next block that is sealed, not with the one that holds the write. A bookmark covers that block and all before it.
Here those had other clients' writes from just before the cut, which were lost.

## Not fixed

No fix has been tried. A stripe's leader would have to remember which block first covered each offset that has no position yet, and a new leader would have to learn that.

## Test

None yet.
