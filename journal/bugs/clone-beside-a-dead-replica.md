# A clone beside a dead replica lost a commit

## Who found it
It was [known](../second-restart.md#what-it-costs), and written down as a limit. An independent test of the documents' caveats showed it on real processes.

## How it showed
In a cluster of one region, C was dead and suspended. A froze, and a clone of its disk took its address. B sponsored the clone, and a transaction committed.
Then B came back from a snapshot, and A thawed and sponsored it. A second truck got the same container.

## Cause
A sponsor is sound only while it is in every quorum. B took the clone for a restart of A, and so made a quorum without a sponsor that still ran.

## Fix
No rule among the replicas can tell the two apart, but the host can. A node locks its folder. A process that holds the lock of the same folder, under the same boot of the same kernel, has proof that the last one has ended.
A replica saves that lock's identity when it is registered. Under any other it claims to be on another disk, which already had no sponsor.

| option | result |
|---|---|
| Ask the other regions. | They already help. With three, the same story ended in a wait in both of two runs of 0.2.0, since the old disks had less than the copies abroad. But one region has nobody to ask, and an unmerged `regional` ack is nowhere else. |
| End a sponsorship after a pause or a silence. | It trusts a clock, and a firewall that resets connections shows neither. |
| Go by the machine's id, or its hardware's. | The first is cloned with the disk. The second needs root, or moves with the address. |

The identity is mixed into a field that 0.2.0 already saves and sends, so no format changes. A folder that 0.2.0 last registered has none, and is sponsored as it was, so an upgrade rolls beside a dead machine.

## Test
[`suspended.rs`](../../crates/replication/tests/replicas/suspended.rs): `a_clone_has_no_sponsor_however_often_it_restarts`.

## Cost
Beside a dead member, a survivor's *process* can still restart with no operator. One whose *machine* reboots now waits for `vouch`, as it did before there were suspensions.
So does one that is killed and goes back to 0.2.0, one whose volume is mounted as another device, and any that is not on Linux.

## What is left
If C comes back, it and B take the clone in with no sponsor, and A can still sponsor an old B later. All three are then back, and B cannot tell this from a reboot of A, after which promise 19 has the group go on.
Nor can A tell the end from a restart of B's process. So only giving up one of those two would close it.

It takes more than before: B's files must be put back in place, with no reboot, while both the clone and C are out of reach.
`an_original_sponsors_nobody_once_the_third_has_returned_to_its_clone` shows it, and is expected to fail. It is now [a limit of the fault model](../clones-and-suspensions.md).

On real processes, with one region, both trucks committed. With three regions, the first commit stood in both of two runs, and the original's region acked nothing more.
The merger of several regions has no sponsors, and its folds name blocks by fingerprint. So there only `regional` acks are at risk: those that the clone never shipped, and those that the original gives while it hears no other region.

### Why no rule among the replicas closes it

Take two runs in which nothing is wrong. In the first, C is suspended, A reboots, C returns, and a record commits. In the second, C is suspended, A is paused for a while, and B's process restarts.
In the story, B, C and the clone see just the first run. A and the old B then see just the second, and need hear from nobody else. So if both runs go on with no operator, the record is lost.

| attempt | why it fails |
|---|---|
| Sponsor only after a comparison with another region. | It saves no `global` ack that is not safe already, and none at all in one region. It would stop a cut-off region's writes after two ordinary faults. |
| End a sponsorship unless B was heard lately, and have B wait that long before it takes in a new lock. | The wait must fit in promise 19's 3 s, and B's restart in the wait. It also trusts a clock. |
| Have B's host note outside its folder that it took in a new lock. | A container loses that note with its process, and a snapshot of the whole disk takes it back. |

These were worked through, and not built. Dropping sponsors would close it, at the price of [a `vouch` at every restart beside a dead member](../second-restart.md).

### A second reading

A reader who had not written that argument checked it against the code.

- **It holds for rules among the replicas.** It also covers any evidence that A could keep of how B's last process ended, such as a closed connection or a goodbye. B can stop in A's hearing, run once more unheard, and be put back to that stop.
- **It does not show that no fix exists.** Promise 19 asks for the first run, in which all three are back, but not for the second, in which one member is lost and another restarts. Only [the fault model](../../docs/operations/fault-model.md#what-it-waits-for) offers that. So this is a price that was chosen. Promise 19 has since come to ask for the second run too.
- **The third attempt is rejected only in its weaker form.** A note could be *required*: B's host counts its starts in memory that outlives a process, such as `/dev/shm`, and in the folder, and claims a sponsor only if the two agree. No snapshot of a disk takes that memory back, and a lost note only costs the sponsor.

That was not built. Where such memory ends with the process, as in a new container or pod, every restart beside a dead member would wait for `vouch`. For those clusters it is the same as dropping sponsors.
A file's birth time already catches a folder that is put back as a copy, so what is left takes files that are overwritten in place, or a file system that is rolled back while its kernel runs.

### A clone of a machine that runs 0.2.0

An independent review noted that a folder which 0.2.0 last saved names no lock, so its clone is sponsored. `a_clone_of_a_machine_that_runs_the_last_release_has_no_sponsor` shows that, and is expected to fail.
Its files are just those of a node that is being upgraded, so refusing it would stop every upgrade beside a dead machine. It ends with each node's upgrade.

The second reader agrees. Refusing it would also close only the case in which the clone runs this build. A clone that runs 0.2.0 sends the very claim of a sound restart, and the released program cannot be changed.

That had a gap, which is closed. The lock was saved only once the new boot had been registered, so a copy from the moment before could be sponsored ever after. It is now saved with the boot.
Test: `a_clone_that_is_taken_at_any_step_of_an_upgrade_has_no_sponsor_afterwards`.
