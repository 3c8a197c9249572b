# Stores beside their stripes, in a ring with a stride

**The problem.** At the peak on 81 and 108 machines, nodes sent each other up to 1.7 GB a second for 55 MB of log. A census by kind of message put 60% of that in the feeds.
A feed should never leave its machine, since a store can follow any of its stripe's three replicas.

**The cause.** A ring has at most 16 stripes, so past 16 workers the planner gives each stripe two or more workers, and spaces the stripes by that stride.
It still dealt out the shards one worker apart. So 91% of the stores on 108 machines were fed from another machine. The tests of placement used only eleven machines a region, where the stride is one.

**The change.** With a stride of two or three, each stripe's shards and their copies take turns among the workers of its three replicas.

These are exact counts from the simulator's census, on the 108 machines that `init --size` advises for machines of 4 cores and 22 GiB. Nothing else changed between the rows.

| at the whole peak | MB a second between machines | of those, to stores | thousand packets a second | transactions' p99, ms |
|---|---|---|---|---|
| before | 1,703 | 1,033 | 647 | 62 / 63 / 103 |
| after | **683** | 12 | 606 | 64 / 62 / 104 |

At a tenth of the peak the bytes went from 182 to 80 MB, and the packets from 224,000 to 177,000. A test holds the stores' share of the bytes under a tenth.

## What was tried and left out

With more than three workers to a stripe, which is more than 48 in a region, some workers have no replica, and their stores must be fed from afar.
Keeping each stripe's stores among its own workers would still make half of the feeds local at a stride of six. But it also let a ring of 90 fit where 96 were needed before, and that ring needs twice
the archives' shards, so the advice for machines of two cores rose from 131 to 138 in a region. The planner takes the smallest ring that fits, and not the fewest machines in all, and it does not
consider that an index and an archive could share a machine. That search is about to be replaced by cells, so larger rings keep the old placement until then.

An existing cluster keeps its layout, since only `init` runs the planner.
