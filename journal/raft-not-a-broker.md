# The log is built on a Raft library, not on Kafka or NATS

**The problem.** We need a durable, ordered, replicated log three times over: stripe, sequencer and
merger. A broker would give us one without our writing it.

**What we need that a broker does not give.** This is reasoning from documents; we did not benchmark
either broker.

- *An ack means synced.* Kafka leaves syncing to the operating system by default and relies on
  replicas, which does not survive power loss everywhere. NATS JetStream syncs every two minutes by
  default, and Jepsen's report on 2.12.1 (December 2025) found acknowledged writes lost after power
  failures and after damage to a minority of disks. Both can be told to sync each write.
- *A say in what a replica acknowledges.* A merger voter must hold a fold back until it has the
  data, and a restarted replica's vote must count for less. Neither can be done from outside a broker.
- *Hops.* A broker is a process on either side of each stage. We count every hop on a transaction's
  path, and keep three stages on one thread and one sync.
- *Simulation.* The protocol has to run, unchanged and repeatably, inside our simulator.
- *One binary.* `cargo run -- demo` should need no JVM and no second server.

**Which library.** TiKV's `raft` is a state machine with no IO, so we can gate, withhold and replay
its messages. `openraft` is better maintained but owns its IO and its timers. Writing our own was
never attractive: log matching and flow control are where the library's years of use count.

**What it costs.** The library assumes that disks never forget, and panics when one has. About 700
lines in `replication/src/group/` stand between it and the network for that reason. It also draws
its election timeouts from a source that cannot be seeded, so we set them before every tick.

That layer has since grown past 2,000 lines. Its reaches into the library's insides are all in [`group/node.rs`](../crates/replication/src/group/node.rs),
behind a private field, each with the reason that the public interface does not do. Moving them there left the traces of 140 simulator seeds unchanged.
