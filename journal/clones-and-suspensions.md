# A clone beside a disk that is put back in place is a limit

## The problem

[One story](bugs/clone-beside-a-dead-replica.md#what-is-left) loses an acked write, in a group of A, B and C:

1. C is dead, and A and B have suspended it. B's files are copied.
2. A is paused or cut off. A clone of its disk, A′, starts at its address. C returns.
3. A′, B and C commit a record, and it is acked.
4. B's process ends. Its files are overwritten in place with the copy, with no reboot, and it starts again.
5. B reaches only A, which sponsors it. They commit another record at the same index.

It takes two bad disks in one group: A's is cloned while it runs, and B's is put back. The fault model allows one.

## What is kept

- **G1.** A group whose members are all back goes on with no operator, though one has rebooted while another was dead. This is promise 19.
- **G2.** Beside a dead member, another's process may restart, and the group goes on with no operator. This is that promise's second sentence.
- **H.** Both hold on any host that gives a node a folder and a kernel, and no other state that outlives its process. A container is such a host. No clock is trusted.

## Why no rule keeps these and prevents the loss

Take two runs with no bad disk.

- **R1.** C is suspended. A's machine reboots, and C returns. By G1, the three commit a record.
- **R2.** C is suspended, and stays dead. A is paused for any time. B's process ends at the moment when the story copies its files, and starts again. By G2, A and B commit a record.

In steps 2 and 3, A′ has the disk that A has in R1, under a new boot. A is silent, as its former boot is in R1. So A′, B and C have the inputs of R1, and commit.

In step 5, A has heard nothing since step 1, as in R2. If it is to hear B's connection close, let B's process end in step 1, in both runs, and start again unheard by A in the story. B has the bytes that it has in R2, in the same folder, under the same kernel. By H it has nothing else.
So A and B have the inputs of R2, and commit. Neither side needs a message from the other, so both commits happen in one run, at one index.

A file's inode and times are part of the folder here: a file system that is rolled back while its kernel runs takes them back too.
`survivors_that_must_go_on_have_the_same_disks_as_two_that_have_missed_a_record`, in [`suspended.rs`](../crates/replication/tests/replicas/suspended.rs), compares such disks byte for byte, and `an_original_sponsors_nobody_once_the_third_has_returned_to_its_clone` shows the loss.

Other regions are no way out. A cluster may have one region, and a cut-off region must go on taking `regional` writes. Where there are several, no `global` ack is at risk: the merger has no sponsors there, and its folds name blocks by fingerprint.

## What giving one up would cost

| give up | what it would take | cost |
|---|---|---|
| G1 | `vouch` after a reboot beside a dead member, even once that is back. | Two ordinary faults need an operator after both have ended. |
| G2 | Delete suspensions, sponsors, waivers and locks' identities: about 400 lines. | Every restart or upgrade beside a dead machine needs `vouch`. |
| H | Require a count of starts outside the folder, as in `/dev/shm`. | The same, wherever that memory ends with the process. Using the count only where it exists would narrow the story, and not close it. |

A restart beside a dead member is common, and this story needs two mistakes by an operator and a partition that falls between them. So all three are kept, and the story is in [the fault model](../docs/operations/fault-model.md#what-it-cannot-survive).
