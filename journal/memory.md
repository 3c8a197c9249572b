# Adding up a node's memory

**The problem.** Every queue had a limit, and nothing added them up. Some were for each link, each
connection or each client, so their sum had no limit at all: 32 MiB on every link, a 256 MiB frame on every
connection from another node, and 16 MiB of unread answers for each of 50,000 clients.

**Options.** One pool that everything draws on would waste the least. But a flood of one kind could then
starve a heartbeat, and what judges, screens and sessions remember decides answers, so it cannot give way.
Dividing a budget evenly among links would leave each, in a large cluster, less than one window. We chose
fixed parts for each kind of queue, and inside each a small free amount for every link or connection with a
pool for the rest. Ordinary traffic stays within the free amount, and touches nothing that is shared.

| what | its limit |
|---|---|
| judges, screens, sessions and tapes | [the same on every machine](../crates/roles/src/memory.rs) |
| inboxes; links; half-read frames; the front's calls and unread answers; the gateway's calls | 1/64 of the memory each |
| clients' connections | 1/2 on a node that is only a gateway, and otherwise 1/16 |
| connections from one node | twice as many as it has use for; the oldest is closed |
| the program and the page cache | 1/16 |
| stores | what is left, from 1/8 to 1/2 |

[The sum](../crates/node/src/allowance.rs) is tested. Any one role fits 4 GiB in a cluster of a thousand
nodes. A node with every role fits if it has 4 GiB for each stripe; one with less says so as it starts.

**The price.** A 4 GiB node with every role now gives its stores about 0.7 GiB instead of 2. The rest is
held for a worst case, and is page cache until then. A store with a machine to itself loses nothing.

**What is weak.** This is arithmetic on limits; we did not drive a node to all of them and measure it. It
leaves out the allocator's slack, the log engine's index, the one message by which any queue may pass its
limit, and unread answers over HTTP and plain gRPC. A frame of more than half its pool is charged only that
half, and two of those can be read at once.
