# A reshard could put all of a shard's copies in one zone

## How it showed
A second reader of the rule for moves noted that new shards did not keep it. The test below showed it.

## Cause
Another zone was only preferred, and less than a node that already had a store. If the other zones' nodes were silent, lacked room or had no store, the first zone got every copy.

## Fix
Each new shard is in as many zones as the most widely spread of those that serve. A node with no store is used for that, if need be. Otherwise the change is refused, with each node's reason.

## Test
`a_new_shard_is_in_as_many_zones_as_the_old_or_is_refused`, in `crates/steward/src/tests.rs`.

## Cost
`reshard`, `index add` and `index drop` can be refused while a zone is down or full.
