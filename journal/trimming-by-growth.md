# A log is trimmed as it grows

**The problem.** On disks of 1 GiB, with no fault, transactions of 64 KiB at 3 MB/s were refused for want of room in 14
seconds of 45. A replica looked at its log only every 10 s, so it kept up to 10 s more than it needed (a stripe replica, which
cuts at an earlier checkpoint, up to 20), and once it was refusing it went on until the next look. Stores, too, saved by the
clock or by their own size, and an index takes nothing from a large value. Neither deletion nor the size of files was a cause.

**Chosen.** A replica also checkpoints whenever its log has grown by 1/32 of its budget, and every second while it is over
that, if its checkpoint is small ([`checkpoint_schedule.rs`](../crates/roles/src/checkpoint_schedule.rs)). Past half of it, a stripe replica asks the stores that hold it back, in
every region, to save. The same run then had no refusal. At the usual rates and sizes neither rule is reached.

We did not simply look every second while a log is large: the regions that keep their logs for a cut-off one would write
megabytes of checkpoints for as long as that lasted. Nor can a store go by its own disk, since it holds back logs on others.

[Three simulated floods](../testing/sim/src/flood.rs) hold a log to a few seconds more than it must keep. All fail without the
first rule, and one without the second.

**What must still be kept** is two of the certifier's windows on a stripe replica, and one on a hub, which has each value
twice. By arithmetic a node of 1 GiB with every role takes 11 MB/s of writes, or 3.7 of transactions. A log is refused at
[55% of its share](full-disks.md), and each stripe has an equal share, so a load on one stripe of many is refused while the
disk has room.
