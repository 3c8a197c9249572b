# Upgrading a cluster while it serves

**The problem.** A build wrote one version of each format, and refused a peer of any other. So every upgrade stopped the cluster, and the only way back was a snapshot.

## What was built

The configuration names an *edition*, which is one version of every format. A build writes whichever of its two the cluster names. [The manual](../docs/internals/formats.md#editions) has the rules.

| question | option | why, or why not |
|---|---|---|
| How to switch | One change, once every node runs the new build. | A node that has not heard of it stores new records from one that has, and can still be rolled back. |
| | Switch at the first frame of the new version. | It needs a sync of the disk inside the transport's read loop. |
| | **Two changes: require it, and write it once every node has saved that.** | Chosen. |
| Who makes the second | The stewards. | Each sees only its own region. |
| | **The command, which can be run again.** | Chosen. A cluster can stay between the two for any time. |
| Where an encoder learns the edition | An argument. | Twenty encoders in five crates would carry it, for a change that each release makes to a few. |
| | **One value for the process, set once the configuration is saved.** | Chosen. So the simulator cannot run two editions' bytes. It tracks where they could have gone instead. |
| How to get a second build | Check out an older commit. | None can roll, and it would soon stop matching. |
| | A switch at run time. | The "old" build would have the code for the new format. |
| | **A cargo feature that raises every format of a node, and adds a field to all that is sealed.** | Chosen. It costs about ten processor-minutes to build. |

The stand-in changes the bytes of hellos, stamps, manifests, chunks, postings and page tokens, and only the versions of log records and rows.
So no test yet changes a rule for verdicts at a fold.

## What failed

The first run of the audit ended with one node cut off for good. The demo was still the old build, and its relay reads each hello to tell who has dialled. It now ignores the versions.

[`tools/upgrade.py`](../tools/upgrade.py) measures what the whole procedure costs clients.

In one run of 8bb12a05 on 32 cores, at 0.05 of the peak, the longest cold transaction, update and read took 651, 635 and 672 ms. Only 256 hot transactions were refused.
The cold p99 was 170 / 131 / 209, which is 1.7 to 2.1 times that of another run left alone. It had no control of its own.

In one run of c7e210ac, they took 639, 614 and 606 ms, and 311 hot transactions went unanswered. The cold p99 was 151 / 121 / 211, which is 2.2 to 2.8 times that of a run left alone on the same machine.
With three nodes in a region, each stop takes a third of it, and one comes every 5 s.

## A restarted hub drew the lead

Each second's median showed that most of that tail was no stall. After a return, every commit in some region took 40 or 80 ms more, for about ten seconds: the merger was led from east or west.

A process's clock starts near zero. The first pings that reached a restarted hub echoed its last life's clock, and so lay in its future. It took each for a round trip of zero, and a distance is the least of ten seconds.
So it reported a latency of 0 to 124 ms where the truth was 165 to 286, and the leader handed over to it. Such an echo is now [ignored](../crates/replication/src/links.rs).
Naming the boot in each echo would do the same, but changes every ping.

| cold p99, one run each | before | after |
|---|---|---|
| nine stops at 0.02 of the peak, on a crowded machine | 133 / 94 / 179 | 84 / 90 / 173 |
| `upgrade.py` at 0.05: c7e210ac on 32 cores, and 6e1b48ee on 16 of a busy machine | 151 / 121 / 211 | 94 / 94 / 172 |

The first row's builds also differ in how a dead replica is suspended, and the second's in much more. In the last run the longest cold transaction, update and read took 309, 295 and 602 ms, and 40 hot transactions went unanswered.

That is 1.7 to 1.8 times the 54 / 53 / 94 of an earlier run left alone, so the aim of 1.5 is still missed. What is left is one round trip, and comes in the second or two of each stop.
Twenty-seven stops in 155 s leave each only 57 ms before it reaches the slowest hundredth, and a new leader of the merger needs a vote from abroad, which takes 40.
A sequencer's successor must also be found by the hubs abroad, which copy blocks from the old leader until a heartbeat tells them. That is by reading. Next we would have it announce itself at once.
