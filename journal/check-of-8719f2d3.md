# Checks of 8719f2d3

## A record against every promise

An independent test recorded 1.63 million calls to 15 to 20 nodes, 40 to 120 ms apart, on a machine at a load of 40 to 130. Its checker caught all 19 breaches that were planted in each record.
The faults were kills, pauses, cuts, old and empty disks, regions put back, 17 rebuilds, reshards, wrong dates, and an upgrade from 0.2.0. It also ran five regions with two cut off, and one replica a region.

**No record had a lost ack or a wrong answer. Four scripted stories did have wrong answers.** The numbers are those of [the promises](../docs/guide/promises.md).

| promises | result |
|---|---|
| 1-7, 10-17, 28 | Held. |
| 8, 22, 26 | **Broken** after a restore: a gateway that had been paused or emptied ran an old resend again. Held otherwise. |
| 9 | **Broken:** a resend that its caller had changed was told that no send had taken effect. Held otherwise. |
| pages and snapshots | **Broken:** a snapshot's page token fitted a wider watch. |
| 18 | Held for histories. Objects' bytes were not checked. |
| 19 | Held wherever progress was owed. The known stalls were not repeated. |
| 20, 21 | Held at a light load, and with up to 900 callers. That was no overload. |
| 23 | No node crashed. Bad input and floods were not checked. |
| 24 | Held, but automatic repair was not checked. |
| 25 | Old searches held while indexes were added. New attributes were not checked. |
| 27 | Held, with a retention of 6 s through 35 faults. |
| 29 | Held from 0.2.0. The release before it, and old clients, were not checked. |
| those of the clients, import, security, PostgreSQL and S3 | Not checked. |

## The reproductions of 0.2.0's bugs

Of 116 scripts, 108 pass as they are.

| scripts | result |
|---|---|
| [true-vouch-then-old-disk](bugs/true-vouch-then-old-disk.md), [intact-disk-called-old](bugs/intact-disk-called-old.md), [moved-vouches-for-a-backup](bugs/moved-vouches-for-a-backup.md) | They use commands that their fixes changed. With the new ones they pass. |
| [rewritten-hits-expire](bugs/rewritten-hits-expire.md), [index-on-key-stops-sql](bugs/index-on-key-stops-sql.md), [old-read-of-a-removed-value-expires](bugs/old-read-of-a-removed-value-expires.md), [drained-replica-is-not-given-back](bugs/drained-replica-is-not-given-back.md), [restart-stops-two-regions](bugs/restart-stops-two-regions.md) | They failed. The first has passed since. |

## Power loss

Seven runs of two minutes, with emulated power cuts, lost nothing. Five ended early, since [`status` gave the wrong advice](bugs/empty-disk-blames-other-regions.md) beside an empty disk.
