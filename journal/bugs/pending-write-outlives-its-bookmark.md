# A pending write outlived the write that its bookmark covered

## How it showed
Seed 240920768, in a sweep of 20,000. A client had a regional ack in a cut-off region, and sent a transaction with that bookmark. The gateway did not wait for the merge, since the region's own log would put the transaction after the write.
Every disk of the region was then put back, while the gateway ran on. It sent the transaction to the new leader, and 3 ms later learned that the write was lost. It gave up, but the transaction committed. That breaks promise 11.

## Options
- *Believe no hub's word on leaders until it knows the log's generation.* A resend to the old address, or a late message, still reaches a new leader in the same lane.
- *Address each request to a leader's boot.* It needs the first rule too, and a block after every registration.
- **Check the premise where the order is made** (chosen). Such a request names a generation that holds its bookmark's block. The sequencer takes it only in that generation, and a stripe only if a hub has named that generation to its present boot. Requests without an unmerged block, which are nearly all, are not checked.

The gateway's own giving up stays, since it gives the caller a prompt answer.

## Test
The seed is in `testing/sim/tests/seeds.rs`.
Plain writes are in `crates/roles/tests/gateway/premises.rs`.

## A stall that the fix brought
An independent review found that the gateway named the generation of whichever hub it had heard last. A hub that lags names one that has ended, and nobody who is up to date takes that.
Each transaction after a regional write could then wait 800 ms for its resend, and in a cut-off region a write could be refused for as long as that hub spoke last. The gateway now passes over a generation that any hub knows to have ended.
