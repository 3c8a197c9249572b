# Batches are compressed once, by their leader

**The problem.** At a quarter of peak, on a quiet machine, four runs of six had a hub's mean sync at 4.5 to 6 ms and not
1, and a cold p99 of 165 to 356 ms. The disk was taking 380 to 450 MB/s, over half of it for the logs, and most of that
was batches: each is written by nine replicas.

- *Compress in each replica's writer.* It needs no change to any role, and would cover rulings too. But nine would do
  the work of one, on the way to a sync. Not built.
- *Store other regions' batches fewer times.* A voter speaks for its lane's disk, so that would change the quorum.
- *Chosen: the leader packs each batch with zstd.* Every link carries the packed form too. A replica unpacks it once
  for its screen and its feeds.

With that, and with zeros written ahead only for thin logs, the disk took 298 MB/s instead of 429 on our own machine,
and the stripes' threads about 0.3 more cores. In alternating runs on a quiet machine, with the new
[paces](the-tail.md) as well, it took 333 to 368 against 435 to 446, and east's p99 was 77, 106 and 89 ms against 124, 86
and 133. The [stores](fewer-bytes.md) then cut their share.

**What it broke.** Three tests filled disks with one letter repeated, and one of them hung.
