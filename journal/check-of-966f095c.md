# Checks of 966f095c

## A record against every promise

An independent test wrote the load, the faults and the checker, and ran them on 84c7961f: 1.06 million calls in one, three and five regions, and through an upgrade from 0.2.0. It saw no lost ack, fork, crash or wrong answer.
It found [one broken sentence of the guide](bugs/readers-stall-a-hot-attribute.md), which has been fixed.

Its short form was then run on this build, beside other work. The two main records have 260,361 calls in three regions, through 27 faults, and 76,307 in one. It also has a retention, a full quota of ids, emulated power cuts and scripted checks. All 45 planted breaches were caught.
Numbers are those of [the promises](../docs/guide/promises.md). A B is a sentence of the brief, and a D one of the other documents.

| promises | result |
|---|---|
| 107 of the 141 | Held, in the part that these runs try. |
| 11, 12, B4, B15, D1, D8 | **One breach was reported,** and counted against all six. It is an accepted limit: see below. |
| 29, D76 | Not checked here. They held on 84c7961f. |
| B2, B14, B18, D12, D15, D22, D23, D33-35, D42-49, D56, D68, D77-82 | Not checked. |

**The breach.** A transaction was ordered before a write that had had its `regional` ack eight seconds earlier. That write was sent to a cut-off region 22 ms before its machines were frozen for snapshots, and was acked after them.
The region was then put back to those snapshots, so the ack was of a lost branch, and the write could have been lost altogether. It was in the snapshots, evidently unsealed, and took its place once the region had opened. The checker excuses such a write only if it is lost or resent.

## The reproductions of 0.2.0's bugs

Of 116 scripts, 109 pass as they are. Their controls and other modes were not run.

| scripts | result |
|---|---|
| [true-vouch-then-old-disk](bugs/true-vouch-then-old-disk.md), [intact-disk-called-old](bugs/intact-disk-called-old.md), [moved-vouches-for-a-backup](bugs/moved-vouches-for-a-backup.md) | They cannot be tried, since their fixes changed the commands that they use. With the new ones they [passed on 8719f2d3](check-of-8719f2d3.md). |
| [index-on-key-stops-sql](bugs/index-on-key-stops-sql.md), [old-read-of-a-removed-value-expires](bugs/old-read-of-a-removed-value-expires.md), [drained-replica-is-not-given-back](bugs/drained-replica-is-not-given-back.md), [restart-stops-two-regions](bugs/restart-stops-two-regions.md) | They fail, and are known issues. |

## On slightly earlier builds

| check | build | result |
|---|---|---|
| 3,200 fresh seeds of changes of machines and shards | 84c7961f | All passed. |
| 4,000 more | 4d554a0a | [One stalled](bugs/blackout-beside-a-stranded-stripe.md). |
| `lagging-archive.toml` at scale 0.002, on a crowded machine | 84c7961f | No breach in 1.67 million answers. The archive was current 80 s after its lag. |
| `overload.toml` at scale 0.005, likewise | 84c7961f | No breach in 270,000 answers. |

Not run: 20,000 fresh seeds on this build, the extreme requests on new seeds, and `cut-one-machine.toml`.
