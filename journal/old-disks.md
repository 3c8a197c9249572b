# Surviving old and empty disks with a library that cannot

An empty disk [no longer proves its neighbours good](missed-boots.md), as it does below.

**The problem.** Raft is safe only if a replica never forgets a vote or a record. We promise to
survive a disk that comes back empty or as an old copy, and an old copy looks like a good one.

**The rule.** A replica that restarts is *unvouched*, and a quorum that counts it needs one more than
a majority. One from an empty disk is *blank*, and does not count. Either is vouched for again once it
holds a committed record with its new boot's random number in it.
The merger applies the rule inside each region, and needs the assent of two regions: from each, two
vouched hubs, or all three. Any two of its quorums meet in a region, and there on a good disk.

**How to make the library obey it.**

- *Make restarted replicas learners.* A change of membership needs a quorum, which is what may be
  missing, and the leader only finds out after the replica has spoken.
- *Keep our own commit index beside the library's.* Followers would still be sent the library's.
- *Chosen: withhold.* The library is told of an acknowledgement only as far as a true quorum has come,
  and is never shown a vote in favour. Four of nine can be a true quorum, so we also tell it when it has won, what is
  committed, and that enough have answered its roll call. It needs no change.

**Holes that we found by reasoning, after thinking that the rule was enough.**

- A leader restored from an old disk can stand again for a term that it already won, and the library
  grants a repeated vote to the same candidate. It could then write other records at the same
  indexes in the same term. Voters now ignore a repeated request.
- A vote meant for one boot must not be counted by the next. Messages name the boot they answer.
- A vote cast while unvouched may be a second vote in its term. It must stay doubtful even if the
  voter is vouched for before the votes are counted.
- A blank replica that has caught up must sync that fact before it acts on it.
- A vote says where the voter's log ends, and the winner takes that much as matched. A blank replica's answer must not say so. It has not entered
  the term, so an earlier leader could still replace its records, and a heartbeat would then commit the wrong one. An independent review found this.
- An acknowledgement, like a vote, must keep the standing that it was given with. An old disk could
  take a record from a deposed leader, be vouched for by the new one, and complete the old one's quorum.

**The hole that only a model found.** One more than a majority allows for one bad disk, and we had
taken "one at a time" to mean "one in a quorum". But a paused leader or candidate can gather the words
of two disks that were bad in turn, and so commit over an acked record. The real group did it too, once
the story was written down. Now an unvouched replica speaks only for a campaign or a record that is
newer than its boot, so all those in a quorum were unvouched at one moment. Only a leader knows which
records those are, so the merger's other voters count only the vouched. The other way that we saw was
a second round of messages for a doubtful quorum, and the pre-vote and the voucher already are one.

**That rule once stopped a stripe for good,** in one simulator seed of 22,000. All three replicas had restarted, and their vouchers were logged. A late message from a
dead boot made the leader meet one of them afresh, so that its word counted only for later records, and nothing more is proposed before the first commit.
The leader now logs an empty record for such a member. The same run, unchanged until that moment, then passes.

**After a total power loss** a group of three needs all three, or two and a blank one: with one bad
disk at a time, a blank neighbour proves the other two good. A candidate takes that proof, [for its own term](replaced-machines.md), only after two
seconds without a leader, so that two bad disks at once do no harm while the rest can manage alone.
The merger needs as much from each of two regions, or else [two hubs of every region](restored-regions.md). So with a region away and
a hub still down in another, it waits.

**A whole group of old disks** is outside the promises, and looks like a power loss. It elected a leader and
forked its region's log, until a judge panicked. But other regions offer their copies at every heartbeat, and
copy only what is committed. So a replica that has less than such a copy does not stand. `status` says to rebuild the region. Recovering by itself would mean
giving up regional acks with nobody's consent. A region that is cut off as it starts cannot tell, and
[its fork is kept at home](forked-logs.md).

**Checked exhaustively,** on the model that [merger.md](merger.md) describes. Each row is searched to
the end with no breach. Then each safeguard in it is removed alone, and the search must find one.

| replicas | elections | terms | records | restarts | bad disks | states | needs |
|---|---|---|---|---|---|---|---|
| 3 | 2 | 3 | 2 | 0 | 1 | 144,275 | one more than a majority; a blank has no say; no repeated vote; a vote names its boot |
| 3 | 1 | 2 | 2 | 1 | 2 | 298,547 | a voucher is new; it is committed; a blank's word names its campaign; enrolment is synced |
| 5 | 1 | 2 | 2 | 0 | 2 | 335,755 | an acknowledgement keeps its standing; its record is newer than the boot |
| 5 | 2 | 2 | 2 | 0 | 2 | 3,417,748 | a vote keeps its standing; its campaign is newer than the boot |
| 3 in each of 3 regions | 1 | 2 | 1 | 0 | 1 | 1,282,455 | votes are counted by region; so are acknowledgements; one more than a majority |
| 3 in each of 3 regions | 1 | 2 | 1 | 0 | a region emptied | 244,219 | both counts by region; a blank has no say; a voucher is committed |

[Stories](../crates/replication/tests/replicas/old_disks.rs) put the real group through most of these.
