# A replaced machine that still runs

**The problem.** An independent review replaced one machine of three, and left the old one running. The leader and the new machine
committed a record. The third member, whose address still led to the old machine, was then elected with its vote, and overwrote that record.
[The rule for bad disks](old-disks.md) doubts a replica that has *restarted*. This one never had, and was still vouched for.

Ten more [stories](../crates/replication/tests/replicas/replaced.rs) of the kind failed too. Among them: a cloned disk; the old machine as leader; as one
of the merger's nine, where its own region has never heard of the successor; and three machines replaced in turn, whose old selves went on as a second group.

## Options

- *Remember each member's retired boots, in memory.* It passes the review's test. It fails when the member restarts, or never met the successor.
- *Crash vectors,* as in Michael and others' "Recovering Shared Objects Without Stable Storage". They need a recovery exchange with a quorum, and
  a vector on every message. We already have a record that a quorum must commit before a restarted replica counts.
- *An id for each disk,* like Kafka's directory ids. A clone has the same id.
- **Chosen: the voucher is a change of membership** ([`registrations.rs`](../crates/replication/src/group/registrations.rs)). It names the member as well as the boot, and
  its index is that boot's *incarnation*, which its messages carry. A replica whose log has a later voucher for that member, committed or not, gives
  them no weight. The successor counts only once the voucher is committed, so by then a quorum of the others has it. A member that has not heard cannot be elected,
  by Raft's own comparison of logs.

The table of last vouchers is a note beside the tape, written only when it changes, and it travels with snapshots. So a replica finds its voucher even if a
snapshot skipped it, and the leader's timer for sending it again has gone. A message is a few bytes longer, and there are no more of them.

**No weight, and not merely an unvouched one.** That was our first thought, since the old machine is an old disk. But three old machines are then a quorum,
and so are one old machine, one member restored from a backup and one that lags.

**A blank replica's word had to change.** It used to make an unvouched replica vouched for, with no record. Such a boot has no incarnation, so either it could
never be retired, or an uncommitted voucher for its dead predecessor would silence it for good. Now the *candidate* counts that word, for its own campaign and term alone.
So every vouched replica is a founder or has a voucher. `Order::Vouch`, which no command sent, went for the same reason.

**Who wins.** A superseded process is fenced for as long as it runs. At first it could take its place back while the successor was silent, so that a second process
started by mistake would cost nothing. But the simulator then stopped the old machine just as a fellow restarted, and the group waited for an operator with
all three members running, against promise 19. The successor could not be counted: to those left it looked just like an old machine beside a member restored from a
backup, where going on loses a record. So of taking a place back, that safety, and progress, a group can have any two. We gave up the first, which the model had never allowed.
A delay before taking it back would only have made the stall rarer. The price is that whoever stops the *later* process must restart the earlier, as `status` says.

A voucher is proposed only for a boot that has acknowledged the last one,
so a late message from a dead boot retires nobody.

## Checked

[The model](../crates/replication/tests/model) has a replaced machine that anybody can hear beside its successor, which starts empty or as a clone.
Each row has no breach, and has one without the rule.

| replicas | elections | terms | records | bad disks, with the successor's | states |
|---|---|---|---|---|---|
| 3 | 2 | 3 | 2 | 1 | 2,485,654 |
| 3 | 1 | 2 | 3 | 1 | 1,023,949 |
| 3 | 1 | 2 | 2 | 2 | 553,124 |

[The simulator](../testing/sim/src/replacement.rs) runs both processes, and splits the network between them. It catches the planted `CountSuperseded`.

## What is not covered

- **A machine resumed from a snapshot of its memory,** unless its member has been vouched for since. It has the boot and the incarnation of a process that went on to
  promise more, and to a member that missed those promises it is that process. No protocol can tell, unless [its clocks jump](missed-boots.md).
- An old machine that is *restarted* [is now fenced too](bugs/restarted-replaced-machine.md).
  If it is vouched for after its successor, it is the successor that is fenced, until it is restarted.
- A group of one replica has nobody to tell the two apart.
