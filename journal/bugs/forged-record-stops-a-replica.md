# A forged log record stops the replica that is sent it

## How it showed

[The fuzzer](../fuzzing.md#the-trust-boundary) sends any message from any peer, and allows a stop for one kind: a record or checkpoint from one replica to another. In 60,000 messages there were 608 such stops.

## Cause

A replica stores what another sends it unread, and panics when that later fails to decode or contradicts the log.

## Fix

The panic used to stop the whole node, with its gateway and stores, and again at each start if the record had reached its disk. Now a record that does not decode [fails only its role](../../crates/protocol/src/unreadable.rs), which is opened again from what it had made durable.
If that has the record, the role keeps failing, and the node's log says so, until an operator empties its folder. It is not emptied by itself, since every replica may have the same record.

## Not fixed

The replica still stops. So does its node, for a record that decodes but contradicts the log, or is malformed only within a request or a value.

Only a deliberate forger, or a node with a bug, can send one. A damaged frame fails its checksum, and closes only its connection. So does a hello from another cluster or another program.
In a secured cluster a stranger cannot finish the handshake, and a node can speak only as its own roles.

That leaves a node that has been taken over, and any caller that can reach the port for nodes of a cluster without tokens. Decoding each record on arrival would refuse four in five of the fuzzer's, and no forger: a record that is well formed and false
looks just like a true one. To stop is then better than to build on it. The only fix is to know the sender, which is what securing a cluster does.

## Test

`no_forged_record_stops_a_replica`, in `testing/fuzz/src/peers.rs`, is expected to fail. In `crates/server/src/transport/tests.rs`, `a_bad_handshake_or_frame_closes_only_its_own_connection` and
`in_a_secured_cluster_a_node_speaks_only_as_its_certificate_says` hold the rest.
The fix has `a_record_that_does_not_decode_stops_only_its_role`, in `crates/cli/tests/processes/last_copies.rs`.

## Cost

None.
