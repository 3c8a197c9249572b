# Erasing an entity

**The problem.** A removed entity stayed in its history, the logs and the index for ever, so a platform could not honour a person's request to be forgotten.
Erasure has two halves. This page is about the first, which removes the entity and hides its history at once. The second is the purge, which takes the bytes away.

## What an erasure is in the log

| option | what it costs |
|---|---|
| A new kind of write | A new version of the records, the feed, and each of the four stores' rows. |
| The certifier adds the marker and the ledger | A new rule for verdicts, and the fold's date is not always known. |
| **The gateway turns the request into ordinary writes** | Nothing new is logged or stored. |

So an erasure is a removal, a null write to `_meridian/erased` (the *marker*), and a write to the *ledger* ([`erasure.rs`](../crates/model/src/erasure.rs)). The gateway appends the last two to the
transaction. Placed beside the removal, the marker would be dropped by a later removal of the same entity, and the ledger would then record an erasure that no purge could find.

That design is only as good as the guard on reserved names, and a write through a `from` pointer could still reach them. Only the certifier knows where a pointer leads. It now declines such a write, from
the first fold that has dates, which is the first of edition 3. The ledger's attributes have reserved names too, so no pointer in an older fold can have forged a record, and no user's index finds one.

Every store assumes that a key has at most 512 bytes, and the ledger's prefix takes 17 more. So the end of a long key is replaced by its hash, and the record holds the whole key.

## Where a history begins

The first design had the gateway read the entity's record in the ledger, and ask for the history from its version on. That is a second query for every history, to another shard, so a history would fail while either of two shards was down.

The archive can answer alone. Each posting says whether a row group removes the entity, and which attributes it changes. So the last marker is found by walking the entity's postings backwards, and
decoding only groups that have both bits. A shard that has never saved a marker skips the walk. The cost was not measured: it is one more pass over the unsaved writes' key hashes, and one over the postings. On S3 the second is one more round trip.

## Late scans

An erasure takes the entity's marks with it, so a late scan makes the entity again. Two other rules were considered.

- *Keep the marks.* They are the times of a person's events, under the names of that person's attributes, and would be kept for ever. A scan with a new attribute would still get in.
- *Refuse every write with an `as_of` from before the erasure.* A mark may be a version and not a time, and every store would need a mark for a whole entity.

Neither keeps the late value out of the history and the logs, where a write that loses still goes. Only another erasure does, so the simple rule was kept.

## Restores

This was the first design, which [lost data and was replaced](erasure-by-position.md).

A restore cannot tell from a backup whether anything was erased later, least of all the first erasure ever. A warning would keep old scripts running, and they would bring entities back with nobody reading it. So the command is refused without `--erasures` or `--no-erasures`.

The erasures are repeated as transactions once the stores are built. Staging them with the history would close the moment in which the entities can be read, but needs invented entries in a restored log.
A second run used to fail if the cluster had taken any write since the first. Erasures no longer count as such.

An erasure must not be repeated if the restored history has it, or it would destroy what was written to the key afterwards. Positions cannot tell, since a repeat has a new one. So a repeat keeps its date, and the date names the erasure.
**The first guess was to use the log's date.** That moves in steps, so two erasures with a write between them could share one, and a restore to that write would have skipped the second. The gateway now adds the time since it heard the date.
Dates from different gateways need not be in order, so a record stands for a different erasure only if it is later by both date and position.

## What the tests found

The simulator's oracle writes the marker and the ledger for itself. It catches two planted bugs: an archive that overlooks saved markers, and a certifier that follows a pointer into the ledger.
Seeds 5000001000 to 5000001999 passed, and so did about 500 on earlier versions of the code. None failed. A seed takes about two seconds of a core, and a sweep of 20,000 has not been run.

A later sweep of 20,000 fresh seeds was begun at idle priority, on a machine that was nearly always full. It was stopped after 1,900, all of which had passed.

| seeds | from | planned | passed on 8b72c17b | passed on a1b27cff |
|---|---|---|---|---|
| writes with `as_of` | 4000100000 | 4,000 | 320 | 60 |
| erasures, half of them among such writes | 5000100000 | 15,000 | 1,275 | 150 |
| purges | 6000100000 | 1,000 | 80 | 15 |

On a demo of nine nodes, twelve threads wrote, erased and read through three kills and a cut, while `erase --from` erased 20,000 more keys. Each of the 638 acked erasures began its history in a region drawn at random, and had its position in the ledger.
An older backup was then restored into a secured cluster with that list. The command was killed while it erased, and a second run finished with the same keys and dates.
