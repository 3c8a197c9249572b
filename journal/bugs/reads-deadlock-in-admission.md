# Reads wait for each other in admission

## How it showed
An independent test of stalls paused the key-value stores for a second, under a few thousand clients whose calls read several shards.
Commits fell from 2,350 a second to between 360 and 1,050, and stayed there on idle nodes. On 99 machines it lasted 35 s.

## Cause
A call that reached the head of one shard's queue took its place there, and kept it while it queued for the next. Some held A and waited for B, while others held B and waited for A.
Nearly every place was then held by a call that had sent no query. Searches did the same, and so did a call that waited for a rate.

## Fix
A waiting call holds no place. It pays each rate in its turn, since that holds nothing. It then has one turn for all its shards, at the fullest, and takes all its places together.
It may overdraw the other shards by half, and their rates by a round's worth. Past that it moves to the overdrawn shard's queue. [The options](../places-together.md) say why.

## Test
`crates/flow/tests/places.rs`. Four of its five tests failed before the fix. The fifth guards against a starvation that the fix could have brought.

## Cost
A gateway may have 384 light queries of a class at a key-value shard, where it had 256, and 96 at any other.
