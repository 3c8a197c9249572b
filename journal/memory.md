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
| the index of the log's records | 1/32 beside stores and 1/8 alone; at least 64 MiB for each log |
| inboxes; links; half-read frames; the front's calls and unread answers; the gateway's calls | 1/64 of the memory each |
| clients' connections | 1/2 on a node that is only a gateway, and otherwise 1/16 |
| connections from one node | twice as many as it has use for; the oldest is closed |
| the program and the page cache | 1/16 |
| stores | what is left, from 1/8 to 1/2 |

[The sum](../crates/server/src/resources/mod.rs) is tested. Any one role fits 4 GiB in a cluster of a thousand
nodes. A node with every role fits if it has 4 GiB for each stripe; one with less says so as it starts.

**The price.** A 4 GiB node with every role now gives its stores about 0.6 GiB instead of 2. The rest is
held for a worst case, and is page cache until then. A store with a machine to itself loses nothing.

**Was everything in the sum?** No. We went through every limit in the roles and the node, and what the hub and
the stripe replica keep. What was missing came to 0.6 GiB on a node with every role, and five things had no useful limit.

| what | was | now |
|---|---|---|
| split rulings, feed records, parked questions, pieces read ahead | limited by count, though one can be tens of MiB | 8 MiB each |
| what screens found for 64 trials | up to 8 MiB for each trial and stripe | 16 MiB, besides the next trial's; the rest are asked again |
| rulings that wait for a stuck disk | a copying judge never stopped | it stops at 32 MiB, as other tapes do |
| the index of the log's records | two thirds of the memory, at the worst | records count against the log's budget, however small |
| trials, guesses, lines, waiting acks, unpacked batches, early records, gated folds, seeding, the disk's buffers | limited, but not added | added |
| pieces read ahead | added at an eighth of their limit | taken from the limit |

That no longer fitted 4 GiB. The largest part was two windows of 384 MiB, which is five seconds of the whole peak,
on a cluster of one stripe. A window is now 128 MiB for each stripe, up to the old size.

The index has a price. On the smallest node with every role, a log holds two million records. By arithmetic, at the quickest
paces, a store is then left behind after half an hour, and a cut-off region refuses writes after four hours. Both grow with memory.
[A sparse index](bugs/cut-off-region-runs-out-of-records.md) has since removed this limit.

**What is weak.** This is arithmetic on limits; we did not drive a node to all of them and measure it. It still leaves out:

- the allocator's slack, and the one message or record by which any queue may pass its limit;
- answers that a store is working on, six at most, and the copies of a checkpoint that are on their way to the disk;
- the filters and indexes of a store's tables, about 2% of its files, once they outgrow the quarter of its memory that is set aside;
- up to 1,024 strangers at the port for nodes; what HTTP/2 connections hold [is now counted](bugs/http2-memory-is-uncounted.md);
- half of a frame that is larger than half its pool, of which two can be read at once.
