# A rebuilt region never opened once the certifiers remembered some megabytes of ids

## How it showed

With 14 MiB of ids, and links that carry 30 MB/s, a rebuilt region's hubs were still starting after a minute. One wiped
hub does the same if its own network is slow enough.

## Cause

The certifier's checkpoint travels as one message, and went on the urgent connection, ahead of its sender's heartbeats.
After 230 ms of that silence the follower chose another source. It then threw the checkpoint away, since it was not from
the current one. Sources also sent their checkpoints again every second, which kept the links full.

## Fix

For every tape that has a checkpoint:

- It goes on the bulk connection.
- It is accepted from any of the tape's sources, on the same condition as before: that no live one has the records which
  it skips.
- It is sent once. A small `RebaseSent` follows it on the same connection every heartbeat, and so can arrive first only
  if the checkpoint was lost. The follower then asks again.

It is still one message, so a connection must last for as long as it takes to cross.

## Test

`testing/sim/src/progress/recovery.rs`: `a_rebuilt_region_takes_a_checkpoint_that_is_slow_to_arrive` and
`a_wiped_hub_takes_a_checkpoint_that_is_slow_to_arrive`. For these the simulator's links can now have a bandwidth.
`crates/replication/src/publisher.rs`: `a_checkpoint_is_sent_again_only_when_the_follower_asks`.

## Cost

A new message in the `peer` format, version 5. Hubs open a second connection to each other when there is a checkpoint to
send.
