# A quick rolling upgrade raises the tail

## Who found it
[The measurement of rolling upgrades](../rolling-upgrades.md).

## How it showed
Nine nodes were restarted under load, one every 5 s. The p99 of cold transactions was 94, 94 and 172 ms, which is 1.7 to 1.8 times the usual, where the aim is 1.5.

## Cause
The simulator gives nearly the same figure with no cost for any work: 89 or 90 ms, against 55. That is one more round trip abroad. In that layout a region has one copy of each key-value shard, so its reads most likely go abroad while that copy is down or catching up.

## Not fixed
A second key-value copy in each region should remove most of it. That has not been tried.

## Test
Expected to fail: [`a_restart_every_five_seconds_leaves_the_tail_within_half_as_much_again`](../../testing/sim/src/progress/tails.rs). Its cores are a quarter busy. On another seed the p99 went from 67 to 173 ms.
