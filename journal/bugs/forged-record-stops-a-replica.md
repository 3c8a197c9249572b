# A forged log record stops the replica that is sent it

## How it showed

[The fuzzer](../fuzzing.md#the-trust-boundary) sends any message from any peer, and allows a stop for one kind: a record or checkpoint from one replica to another. In 60,000 messages there were 608 such stops.

## Cause

A replica stores what another sends it unread, and panics when that later fails to decode or contradicts the log.

## Not fixed

Only a deliberate forger, or a node with a bug, can send one. A damaged frame fails its checksum, and closes only its connection. So does a hello from another cluster or another program.
In a secured cluster a stranger cannot finish the handshake, and a node can speak only as its own roles.

That leaves a node that has been taken over, and any caller that can reach the port for nodes of a cluster without tokens. Decoding each record on arrival would refuse four in five of the fuzzer's, and no forger: a record that is well formed and false
looks just like a true one. To stop is then better than to build on it. The only fix is to know the sender, which is what securing a cluster does.

## Test

`no_forged_record_stops_a_replica`, in `testing/fuzz/src/peers.rs`, is expected to fail. In `crates/server/src/transport/tests.rs`, `a_bad_handshake_or_frame_closes_only_its_own_connection` and
`in_a_secured_cluster_a_node_speaks_only_as_its_certificate_says` hold the rest.

## Cost

None.
