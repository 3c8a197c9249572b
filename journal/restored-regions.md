# A region that is restored from backups

**The problem.** Two regions commit a fold while the third lags. One of the two is restored from backups, and meets the third. Its three hubs look as they would
after a power loss, so the two elect a leader and decide another fold. [Comparing logs](forked-logs.md) finds nothing if the region sealed no block after its backups, or if
the copies that would show it are out of reach. We knew, and the runbook said never to do it; an independent review asked for a safe way.
[A story](../crates/replication/tests/replicas/restored.rs) of nine real replicas lost the record, and with the defence off so do 16 of 16 [simulated runs](../testing/sim/src/rollback.rs).

No protocol can tell that from a power loss with one region away, after which promise 19 says to go on. The knowledge has to come from outside.

## How a node knows

The ballot remembers the identity of the disk on which it was last known to be good. That is the moment at which the folder's stamp was made, which no copy of a file keeps.
A snapshot of the whole disk does keep it, as does an `rsync` over the old files, so `start --restored` makes the stamp anew. There is no mark to clear, and none that a crash could lose.

- *The stamp's time of change* would notice more. But `chown -R` moves it, and some container platforms run that at every start.
- *The inode's number* is often given straight back to the copy. It is used only where a file system keeps no time of birth.

## What it does then

- *Refuse to start.* But one node's old disk must mend itself with no operator, and it looks the same.
- *Empty the replicas, and so turn it into a rebuild.* That would destroy a cluster that had only been moved to other disks.
- *Count it as blank.* A copy of a whole cluster could then never elect anybody.
- **Chosen: only one restored disk counts in a region** ([`restored.rs`](../crates/replication/src/group/restored.rs)). One such disk is what the rule for restarts already allows for, so nothing changes for it.
  A region of them has no say in the merger until the other two have vouched for it. Its own groups elect nobody until they have compared their logs with every copy abroad, so it cannot fork even
  when cut off. If it lacks nothing it rejoins by itself. Otherwise it stands still, and `status` says to rebuild it.

For a copy of the whole cluster, two hubs of each of the three regions are now a quorum whatever their disks. They meet any other quorum in two regions, of which at most one is old. The model
finds no breach in 358,285 states with a restored region, and finds the record lost without the rule.

## What is weak

The first of these [has since been fixed](bugs/restored-region-forks-log.md), at a cost to promise 19, and so has [the last](bugs/lost-bookmark-honoured.md).

- A snapshot of a whole region's disks that is started *without* `--restored` is still taken for a power loss.
- A region that was only moved waits for both of the others. `start --moved` says that the copy is complete, and is taken on trust.
- `regional` acks that were given after the backups and had reached no other region are gone with the disks. If the region then rejoins, their bookmarks may not be refused. A rebuild does refuse them.
