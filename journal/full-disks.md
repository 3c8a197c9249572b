# Budgets come from the real disk, and a full disk is waited out

**The problem.** Every replica had a budget of 6 GiB and every stream 1 GiB, so a node with a hub, two
stripes and a stream had promised 19 GiB on a machine with 8. A write that found no room stopped the
process, and it stopped again at every start.

## Who gets what

The disk is the file system's size, or `disk_gb` if that is less (`node/allowance.rs`).

| | beside other roles | alone |
|---|---|---|
| logs, which share it | 9/16 | 14/16 |
| streams | 1/16, up to 1 GiB | 7/16 |
| the other stores, compaction, re-seeding and the reserve | the rest | |

A node's logs refuse when together they hold 55% of their part, and leave slow readers behind at 40%. The gap to 100% is not
caution. On its return a cut-off region must take in the others' logs before its own backlog can be folded and
trimmed. It used to need room for all of that, and [now takes a part at a time](bugs/partition-fills-disks.md). For the same reason a group refuses when *any* live replica is over its budget,
and not when most are.

Each log used to have a fixed share, a quarter for the hub and the rest for the stripes, so one hot stripe was refused on a disk that was nearly empty.
Now a log's budget is [in proportion to what it holds](../crates/server/src/resources/log_pool.rs), and each counts as holding at least a quarter of its old limit, so
a hot stripe cannot stop a small neighbour. On 256 MiB with two stripes, a cut-off region acked 266 writes of 256 KiB to one entity, where it had acked 119.
We weighed two other rules on paper. Giving each log all that the others leave makes all of them ask for saves late, and retain 51% between them.
A fixed floor with the rest in proportion lets the sum reach 68%. Neither leaves room for a return.

Nodes that share a file system each plan on all of it. That keeps a local cluster's backlog large,
and is safe because the budgets are not the only defence.

## When the disk fills anyway

A thread reads the free space four times a second (`node/space.rs`). The reserve is 1/16, up to 1 GiB.

| free | what happens |
|---|---|
| under the reserve | damaged folders are deleted ([now only once they are replaced](bugs/last-copy-is-deleted.md)); replicas hand over the lead, and trim past slow readers; a group with two such replicas is refused at the gateway |
| under half of it | stores are reopened, which deletes any half-made tables, and apply nothing; they still answer |
| none | a log's write waits and is tried again; a failed *sync* still stops the process |

We weighed closing a log's replica, as we do a store, and did not build it. It would come back
unvouched, so two full disks would need all three replicas to recover; and the engine panics if it
cannot start a file. Waiting inside the engine's file layer makes a full disk a very slow one, which
the protocol already had to survive.

`refused` promises that nothing was sent, so a leader's denial comes too late for it. Replicas report
their room to the hubs, and the hubs to the gateways, which keep the last word of a hub that has stopped.

Reading the logging library showed one more way to die: it reports a failed write to stderr on
stderr, with a macro that panics.

## Damage that nobody reads

Checksums are checked on every read, but a running node may not read a file for weeks. Each role now
has a scrubber that reads a megabyte a second. It passes over a tape that is being trimmed, so a log
in steady state costs nothing.

## What is tested, and what is not

`cli/tests/processes/full_disks.rs` puts three nodes on 256 MiB file systems, under load. It fills each
to the last byte, then two, then all three before they start, and runs a cut-off region up to its
budget. Where it may not mount, it says so and tests only `disk_gb`.

- A log that is kept for a stalled store takes from the same pool, so its neighbours leave their own slow readers behind sooner than they would alone.
- The logs do not borrow what the stores leave empty, so beside stores they refuse at 31% of the disk.
- Key-value, index and archive data has no budget: when it outgrows the disk, [queries are refused](bugs/full-stores-stop-searches.md), and in the end writes too.

Memory has [its own page](memory.md).
