# A shard that is larger than memory

**The problem.** Every figure so far had its data in memory. Reading the code for what would happen without that, we found:

- Gets ran on the role's own thread, sixteen to a job. One that missed the page cache held up the others, and the applies.
- An apply read an entity's rows to make an image, for one write in 32 to 128, and waited for each.
- The kernel was free to read ahead of a 2 KiB block, by up to 8 MiB on our machines.
- A node planned on its machine's memory, and not on the limit of its own control group. One whose limit we lowered to less
  than it had planned on was killed.
- An index had room for the keys of about 34 million entities on a worker of 16 GiB, and read from its engine for the rest.

**Chosen.** A light get reads with `RWF_NOWAIT`. If that would block, the get goes to one of 32 threads that may. An image is
optional, so an apply that would block leaves it out. Tables are opened for random reads, a node plans within its control
group, and an index gives its keys the memory that its recent changes cannot use. We did not build a block cache or use
`io_uring`: the page cache already knows what it holds, and a thread costs little beside a read from the disk.

**Measured** once, on a quiet machine with no delay between regions: `peak.toml --scale 0.1 --data-scale 0.025`, with each
region's one shard of 1,689 MB on a node of its own. After 10 s that node was held to 423 MB, page cache included; 227 were its
own. Figures are those of the median second, in the worst region, in ms.

| | cold p99 | get p99 | the store's lag | server cores | read from the disk |
|---|---|---|---|---|---|
| in memory | 19.9 | 6.5 | 4.8 | 9.6 | |
| four times memory | 20.5 | 6.8 | 4.7 | 11.0 | 80 MB/s in all |

**What we do not know.** The same run of the code before did not finish in its time, on a host that was taking cores away, so
there is no figure for it. The run was too short for a large merge, so we rely on the kernel to keep pages that are read twice
over those that a merge or a scrub reads once. The disk may have been cached by its host. An index whose keys outgrow its
memory still reads for one write after another. Other systems than Linux, and file systems without `RWF_NOWAIT`, block as before.
