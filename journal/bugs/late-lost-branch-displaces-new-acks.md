# Late records of a lost branch displaced a restored region's new acks

## Who found it
An independent test of the core.

## How it showed
West was cut off, took a write, and was put back to before it, with `--restored`. It compared its logs with every copy, passed, and gave 20 `regional` acks.
Then its old connections delivered what they had held. The other regions took the lost batch, so the 20 could never be merged.

## Cause
The comparison says what a copy holds now. Nothing kept the copy from taking more of the old branch afterwards.
Raft's messages and relayed ones name a boot, but a tape's records do not, and a connection outlives its process by seconds.

## Fix
Each connection's hello already names its process. When a node meets a new process of a node abroad, it reads nothing more from that node's earlier connections.
Nor does it from those of the region's other nodes that have been silent for 400 ms, since their successors may not have reached it yet. Both happen before the new process can ask for a comparison.

| option | why not |
|---|---|
| Name a boot in every tape message. | It is a new format, so it would protect no cluster before `upgrade finish`. |
| Close all of the region's connections. | Every restart would then look like the loss of that region's leaders. |
| Let only the newest connection's process be heard. | A replaced machine that runs on would keep cutting off its successor. |

## The fence had a gap
An independent review noted that a neighbour is not fenced off if it was heard within 400 ms of the region's first new process. A connection that is still draining is heard all the time, so that takes no quick restart.
Its records matter if its own successor does not reach that node. The simulator has no fence, and there the region acked while a lost batch was still on its way. It was not tried on real processes.

A region already acked nothing after a comparison that [lacked a holder](restored-region-misses-a-copy.md), until a new record of its own had won. A late record is the same danger, so **every comparison is now provisional,** unless an operator has vouched.
The fence stays, since it spares the region a rebuild.

Three things had never met a provisional comparison: a group of one, which has no registration to tell new records by; disks that are known copies; and a group with no leader that serves what others have copied.

## Test
[`transport/tests.rs`](../../crates/server/src/transport/tests.rs): `what_a_region_sent_before_it_started_again_is_not_delivered_afterwards`.
[`lost_tails.rs`](../../testing/sim/src/restarts/lost_tails.rs): `nor_while_a_lost_batch_could_yet_arrive`.

## Cost
After a restart, other regions open again their idle connections to that region. Each read from a connection takes the time and a lock.
After any restart of a whole region, its `regional` acks wait until a new block has been folded, and so for any backlog. If it is cut off first, it waits for the others or for `vouch`.
