# A new pacing of backlogs, built and taken back

[A patch](backlog-pacing.patch) asks of each voter whether its queue stands, saves a stripe's dedup table in steps, and paces a merge by the conflict window. It has its own journal entries, with each change's figures.
In the simulator a merge beside disks with 12 ms syncs took 8 s instead of 115, and the longest turn of a save fell from 165 ms to 3.9. The expected failures of `noise-slows-a-backlog`, `backlogs-merge-slowly` and
`distant-transactions-expire` pass with it. `cut-one-machine.toml` was open about 115 s after the heal, in one run with its disks in memory, where the aim is 100.

It is not applied, because `a_flood_of_writes_keeps_no_bystander_waiting_on_a_fast_core` fails with it: 1.017 s, where 1 is allowed. The patch only changes the lengths of some messages, and so that test's draw.
The cause is [an open bug](bugs/floods-delay-a-bystander.md): a new flood is let in beyond capacity, and the bystander's wait doubles with each write. With the patch, seeds 1 to 6 gave 0.60 to 1.05 s, and two exceeded the limit.
So fix that overshoot first, and then apply this. The patch also lets [a refused call keep its place](bugs/refused-call-loses-its-place.md), which another story needs with that draw.
