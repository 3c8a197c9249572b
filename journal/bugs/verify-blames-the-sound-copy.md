# `verify` could blame the sound one of two copies

## Who found it
An independent test of the stores, as a lead from reading the code.

## How it showed
In a unit test. Where a shard had two copies and they differed, the sound one's digest could be changed too, so that it agreed with no other store.

## Cause
A digest that most copies do not share [is hashed](swapped-shard-folders.md), so that errors in two shards cannot cancel. A tie went to the last copy.

## Fix
Nothing is hashed unless two shards of one kind have copies that differ. With only one, nothing can cancel.

## What is left
If two such shards each have a tie, `verify` fails rightly, and may name a sound copy beside the bad ones. [That was fixed later](verify-blames-a-sound-copy.md).

## Test
[`reading.rs`](../../crates/roles/src/gateway/stores/digests.rs): `of_two_copies_that_differ_the_sound_one_keeps_its_sum`.

## Cost
None.
