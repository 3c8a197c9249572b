# The ten-minute cut at the whole peak

## The question
West is cut off for ten minutes under the whole peak, with depots that give the times of their scans. Does it open within 120 s of the heal?
Does every region ack 99% of its `regional` writes throughout, does the others' p99 stay within 1.5 times its usual, and is every request settled?

One machine carries a third of that load, and has neither the packets' cost nor the slow machines that [defeated the last release](a-backlog-by-live-calls.md).
The merge does not depend on the number of shipments, so the run has a twentieth of them. The planner advises 63 machines of four cores for that, but those cannot do it.
West must apply 150 million entries in 120 s, which is five times its usual rate. That usually takes 17 of its cores, so it would need about 85, and its workers would have 72.
The smallest cluster that can answer the question is therefore the one that is advised for all the shipments: 99 machines.
