# An erasure is its position

**The problem.** [The first design](erasure.md#restores) named an erasure by its date, took any file for a whole list, and took a backup's word for having been purged. Independent tests showed a loss or a leak for each of those, most of them with no fault at all.
The worst was that two concurrent erasures of a key commit in the other order than their dates about half of the time, and a restore then destroyed what was written after both.

## Naming an erasure

| option | verdict |
|---|---|
| The date, made unique or taken from the fold | A repeat keeps its date, and a fold may have none. An administrator can give any. |
| The log and position of its first commit, kept in each repeat | It needs a new field in the request and the ledger, and does nothing for the erasures that 0.4.0 has stored. |
| **The ledger's version** | Positions rise through every restore and rollback, and every stored list has them. |

A cluster has a listed erasure if its ledger's version is at least as high, or is past the last position that the two histories share ([`repeats.rs`](../crates/model/src/repeats.rs)).
The second test matters only for a list of a cluster that was restored from this history, whose repeats have higher positions than their originals.

**The first plan was to take that shared position from the cluster's own gaps when a list is bare.** That is wrong for a restored cluster that is later rolled back: its own list would be taken for its source's, and a lost erasure for a covered one.
So a bare list has no shared position. The date then has one use: a later position with the same date may be a repeat or a second erasure, and is refused. Either guess would lose data or leak it in some history.

## Saying whose a list is

A saved list and a backup's summary name their log, and the one that it was restored from. Both come from what a gateway's status already said, so no format between nodes changed.
The whole line of ancestors would need a new field in the restore's recipe and in a message. It was not built: without it, a source that is two restores away is refused until it is vouched for, and no answer is wrong.

The override is `--vouch-erasures`, and not `--vouch`. Every backup of 0.3.0 now needs the latter, and would otherwise have switched off the checks of its list.

## Redacting as it stages

The restore passes every row through the purge's own redaction, for the backup's markers and for the keys that it will erase again. A gate in the gateway would have left SQL and Parquet open.

- **Markers, and not the ledger, say what to drop.** The ledger is already read and would have been cheaper. But 0.3.0 let anybody write a record there, and a record with no marker would have turned a live entity's writes into removals.
  A backup of edition 2 can have no real marker either, so the restore acts on none there, and refuses one that has any until it is vouched for.
- **What is staged has a name that depends on the keys left out.** An archive adopts whatever it has staged under the entry's name. A copy that missed a second run, with a longer list, would otherwise have adopted the first run's rows beside siblings that lack them.
  The name has no room for another field, so its low 24 bits carry the hash, and 40 bits tell logs apart.
- **The gateway refuses searches and watches from before an inherited purge.** The other option was to keep the boundary in the archive through each reshard. That would not have mended the archives that have already lost it.

**What it costs.** A restore is now a purge of its history: earlier positions lack the erased values and say `redacted`, where they used to show them until the next purge. A backup with no erasure, restored with none, takes the same path as before.
Otherwise each object from before the last erasure is decoded once more, and encoded again if it has an erased value.

These are three alternating restores of each kind into one node, on a busy machine, with 1,000 erasures spread evenly over the keys. This build was a development one.

| entities | list | the command's processor time in s, 0.4.0 / now | elapsed in s, 0.4.0 / now |
|---|---|---|---|
| 2,000 | yes | 0.04 / 0.04 | 1.1 / 1.0 to 1.1 |
| 400,000 (22 MB) | no | 0.57 to 0.73 / 0.65 to 0.71 | 3.8 to 4.0 / 4.0 to 4.2 |
| 400,000 | yes | 0.58 to 0.65 / 1.77 to 2.03 | 3.9 to 4.3 / 4.9 to 5.4 |

## An entity that comes back

No rule can tell a late write from a new use of the key, so `purge` and `erasure status` fail until somebody says which it is. That word is a file that the operator keeps.
A record in the cluster would need a new kind of reserved write, and a right to make it. The price is that a platform which reuses erased keys must keep that file, or its daily purge exits with 1 after doing its work.
