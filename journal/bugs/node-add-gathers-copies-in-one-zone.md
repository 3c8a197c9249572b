# `node add` put both copies of a shard in one zone

## How it showed
An independent test of the operator's tools added two machines in one zone, to a cluster of one region. Both copies of the key-value store and of the archive moved there, and were lost with that zone.

## Cause
Only replicas had a rule about zones. A removal merely preferred another zone for a store, and `node add` and `node replace` did not look.

## Fix
No planned move leaves a shard in fewer zones. A repair does so only if no other node can take the copy, a hub's included.

## Test
`only_a_repair_leaves_a_shard_in_fewer_zones`, in `crates/steward/src/tests.rs`.

## Cost
`node remove` and `node replace` are refused where they would do that to a running node's copy. Copies that were gathered earlier stay where they are, and `status` names them.
