# The merger commits in one round trip

**The problem.** A committed fold may name only data that is durable in two regions. The floor for
an ack is one round trip to the nearest other region: 40 / 40 / 80 ms.

**Option 1: fold what two regions hold.** The data goes out and is acknowledged, the fold goes out
and is acknowledged, and the leader announces the commit. By arithmetic that is 80 to 160 ms.

**Option 2, chosen: gate at the voter.** The leader folds what it holds itself. A voter takes the
fold only once it holds the data too, so one acknowledgement covers both. A quorum is two of the three
voters in each of two regions, for elections as for commits. (It was any five of nine at first.) The voters in the leader's region
tell the other regions when they hold a fold, and the voters there tell each other. Each applies the
leader's own rule (a quorum holds the record, in the record's own term), so no other region waits to hear of the commit.

We went straight to option 2, because option 1 would have needed its own messages for "two regions
hold this", only to be thrown away. So the baseline already has the one-round-trip merger.

Three things follow from it:

- Heartbeats pass the gate, so a leader whose data reaches nobody would never be deposed. It resigns
  after a second without a commit, and sits out the election.
- A region can know of a commit before the leader does, so `latest` cannot ask the leader. It asks its
  own sequencer for a new block and waits for that to be folded, which takes no position.
- Nine voters all telling each other cost 64 small messages for each fold, since [halved](wake-ups.md), and cut again
  by letting the leader speak for its region.

**Where to lead from.** Voters ping each other. The lead goes to the region with the least total
wait, which for any triangle is the end of the shortest side that is nearer to the third corner.

**No relay.** The starting design relayed the merger's messages through the third region when a link
is down. Counting a broken link as an endless round trip does the same job with no new code: the lead
moves to the region that reaches both others, and tapes find their own way round.

**Elections.** *Candidates now have [terms of their own](leadership.md#a-term-for-each-candidate).* Eight candidates with random timeouts, up to 120 ms apart, would often split the vote.
The old leader's two neighbours stand first, 150 ms apart, and the other regions only after them.
A split is easier than it was, since candidates vote for themselves, and two in each of two regions can leave nobody a quorum. With syncs of
1.6 s, nine replicas in a story split the vote for a minute. Now one that grants a pre-vote waits two of its own syncs for that candidate, and they elect in the second term.

**Checked exhaustively.** This is not plain Raft, so [a model](../crates/replication/tests/model) tries
every history of a small group. Whatever was said can be heard at any later time, and a record is
committed as soon as any listener could think so. No index may have two committed records, the latest
leader must hold them all, and the disks with a fold and its data must be most of those in most regions,
counting the one bad disk or the destroyed region.

With three replicas, three elections and two records there are 32,275 states and no breach. There is one
without the gate, without syncing first, and without the rule of a record's own term. The searches with
bad disks, and with regions, are in [old-disks.md](old-disks.md); all of them together take about 30 s. These larger ones
were run once, before [replaced machines](replaced-machines.md) were modelled, on a shared machine, and found nothing:

| replicas | elections | terms | records | restarts | bad disks | states | took |
|---|---|---|---|---|---|---|---|
| 3 | 3 | 4 | 2 | 1 | 1 | 19,649,884 | 85 s |
| 3 | 2 | 3 | 3 | 1 | 2 | 58,152,809 | 378 s |
| 5 | 2 | 3 | 2 | 0 | 2 | 12,782,593 | 86 s |
| 3 in each of 2 regions | 2 | 2 | 2 | 0 | 1 | 11,703,073 | 135 s |
| 3 in each of 3 | 1 | 2 | 2 | 0 | 0 | 1,268,428 | 44 s |
| 3 in each of 3 | 1 | 2 | 1 | 1 | 1 | 25,953,567 | 405 s |
| 3 in each of 3 | 1 | 2 | 2 | 0 | a region emptied | 28,824,294 | 775 s |

Five with a restart added had not finished after 700 s, nor nine with two records and a bad disk after 1,200.
With one record a search can find it lost, but
cannot find two at one index. The model keeps a fold's data on the voter's own disk, has no leader that speaks for
its region (it lets everybody hear every voter), and shares only the `Electorate` with the real group. States are
told apart by a 64-bit hash.
