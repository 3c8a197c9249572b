# A busy gateway spills its sessions to other threads

**The problem.** At the whole peak on 33 machines, one thread took each gateway's bulk updates, gets and transactions
alike, and was three quarters busy while the machine's other cores had little to do. [Half of a call's cost](cost-of-a-call.md)
is its socket. A node had one such thread for every four cores, and a connection stayed on whichever had accepted it.

**Options.** Only the last was built.
- *A gateway role on each core.* Each would be one more peer for every hub, stripe and store, and messages
  between roles are already [what limits a large cluster](a-thousand-nodes.md).
- *Always serve connections on other threads than the role's.* Each call would then cross threads twice, and
  [a wake-up costs more than the work done in it](wake-ups.md). A quiet gateway would pay that for nothing.
- *Have a session say that it is for transactions.* The gateway can see that for itself, and needs no client to be changed.
- **Keep sessions on the role's thread while it has time, and spill them as it fills** (`front/src/balancer.rs`). Every 100 ms,
  an eighth of the bulk sessions leave if the thread was over half busy, and an eighth come back if it was under a quarter.
  Sessions that run transactions leave only after all the others. The threads that take them number the gateway's [part of the cores](what-a-node-costs.md): at most half, and at most eight.

A turn of the role also starts every other call before any plain write, and only so many of those (`node/src/host/backlog.rs`), so
that a burst of writes does not lengthen the turn that a transaction shares with it.

**Express gateways stay.** They exist so that a hub tells few gateways of each fold, which threads do not change.

**What is left.** The role itself has one thread. [Handshakes have another](a-flood-of-connections.md). An HTTP or gRPC connection cannot move: if there are more than two other threads, they
accept and keep those, and otherwise the role's thread does. The planner still counts a gateway as one thread.
