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
With three nodes in a region, each stop takes a third of it, and one comes every 5 s. Where that tail goes has not been traced.
