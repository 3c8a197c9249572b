# Rebuilding a store from the archive

## The problem

Three things needed the same tool. The index's terms had to change, and a build read only the store format that it wrote. A shard whose key-value copies were all lost
stayed lost, though the archive beside them held every write: with `kv-0` and `index-0` taken from a bare node, 953ad49e reports both as damaged for ever. And backups, new
indexes and resharding will all build a store from history.

A 72-line prototype had rebuilt a stopped node's stores from its own archive, at about 120,000 writes a second. It left out imports, other nodes, archives that are sharded
differently, and a crash in the middle.

## What was chosen

Only the chosen design was built, so the options below were weighed by reading, and have no numbers.

| question | options | chosen, and why |
|---|---|---|
| Who decodes? | Send the Parquet objects, as archives seed each other; or send rows. | Rows. The donor drops other buckets before they cross a link, and the recipient needs nothing of the archive's format. |
| How are they asked for? | A stateless query by position; or a seeding's transfer. | A transfer. An object is sorted by entity, so each page of a query would decode all of it again. Transfers also have windows, leases and relays already. |
| Several archives for one shard | One after another; or merged. | Merged by position. Hits come in order of first write, across all of a shard's buckets. |
| The import | Run the recipe again; apply it as entries; or stage it. | Staged on the disk. The recipe is trimmed with the log, entries cannot have version 0, and `Store::import` pulls all its entities in one call. |
| Folds | An empty batch for each, as the prototype did; or none. | None. A day has tens of millions, and the archive knows only those at which it saved. |
| Resuming | Invalid until the end, as a restore is; save only where an object ends; or save anywhere. | Anywhere. The index must save inside a large object, and catch-up that saves nothing starts over. |
| When | In place of seeding; or beside it. | Beside it, and only while every sibling declines. A checkpoint does not grow with history, so one that becomes available takes over. |

**A half-built store has fold 0.** Its watermark had to say "in no fold" without a new field in every store's header. No real store has data at fold 0, since the first
fold is Raft's own. Its hash holds the archive's last point instead, so that after a restart the stripe can still tell whether the contents are from its branch. A stripe never answers
`Same` to such a mark. So with no further code the store answers no query, seeds nobody, and counts as no safe copy.

## Upgrades

`node.stamp` cannot be replaced, since its birth is the disk's identity, nor written in place, since on some file systems its time of change stands in for that. But 953ad49e reads every
`role.stamp` before it changes anything. So each role raises its own stamp before it opens its folder, and a crash at any point leaves a node that is either untouched or refused.

`verify` could see neither of the things that a replay might get wrong, so it gained `tombstones` and `order`. Tombstones have a floor of their own: sharing that of `changes`
would have cut the stream's comparison from a day to under an hour.

## Wrong guesses

- The test of replay on recorded folders found no seeding, and that was blamed on logs that had not been trimmed. They had been. The test took the exit code of `status` for health, and looked too soon.
- A build script was the first way to name the commit in `--version`. It would have rebuilt every test program of the crate at each commit. A macro rebuilds only the binary.

## Limits

- The time grows with all that was ever written, and the log is not trimmed while a shard has no safe copy. Neither has been measured at scale.
- A donor holds one object's rows in memory for each of its three transfers, which its memory budget does not count.
- A replay stays with the archive that first answered, even if that is in another region.
- A stream cannot be replayed: older archives lack origins and ids.
