# A replay of generated data fills a disk that has room for a second copy

## How it showed
One node had 2.2 million shipments from `/v1/import`, in 814 MiB, and a `disk_gb` of 2. The runbook asked for room for a second copy, and `meridian purge` began.
The disk was full after six seconds, and 46 times in six minutes. Each time the node refused writes, the new stores started again, and the space came back. The purge neither ended nor failed.
`meridian reshard --abandon` made the node healthy at once. No data was lost.

## Cause
A [replay](../replay.md) stages the import's rows on the disk until all have come, with no compression, and each new store stages its own. Of two million shipments, the key-value store had 314 MiB and the index 60, and each staged 824.
With room to spare, that node went from 740 MiB to 2,607, and one with four million shipments went from 1,478 to 5,400.

- The placement asks only for room for a copy of the old store's size.
- Staging does not ask the spool how much room is left, as a sibling's checkpoint does.
- A build is given up once a node has *stayed* low on space for a minute. This one is low for about a second in every eight.

Data that was written, as by `meridian import`, is not staged. A purge of three million such entities took the node from 1,476 MiB to at most 1,759.

## Not fixed
Only the demo and the benchmark use generated data. The staged rows should be compressed and counted by the placement, and the time for which a node has been low on space should add up.

## Test
Expected to fail: [`a_build_that_fills_the_disks_every_few_seconds_is_given_up`](../../crates/steward/src/tests/waits.rs). It shows the third cause. The room that staging takes has no test.
