# Changing shards and indexes

**Problem.** The counts of shards and the searchable attributes were in the hash that every folder is stamped with. Changing either took a backup, a new cluster and a restore.

## What changes

| option | for | against |
|---|---|---|
| Split a shard in place, and backfill an index's new column | No second copy on disk. The time goes with the state. | Four stores need four splits, four merges and a backfill, each safe against a crash. An index numbers its columns by name, and its hits by first write. |
| **Build a new set by replaying the archive** | One path for all of it, which repair and restore already use. Giving up is deleting. | Twice the disk for a while. One attribute costs a whole index. |

Only the second was built.

A shard's number is never reused, where one might have given each role a generation. So addresses, folders, page tokens and messages all kept their shapes. A set that has gone stays in the configuration, so that its numbers still have a meaning.

## The switch is not at a position

The first design chose the set by the query's position. But every copy answers exactly at the position asked, so gateways may switch at different moments. Only a search by word changes its meaning.
Choosing by position would have kept the old index for every position before the switch, and refused a new attribute there though the new index has it.

The order of hits differs between sets, so a page token keeps to its set.

## Archives and streams

A restore regroups archives with code of its own, which needs every source at hand. Teaching the replay to carry each entry's time, origin and id, and the marks of the date index, was less, and it goes on after a crash.

- A daily base must not be replayed into either. It has the state and not the changes.
- Copies of an archive compare a checksum of their whole history. That of forgotten writes cannot be divided among new buckets, and each donor has forgotten to a different point. Building one copy and seeding the others from it would have kept a common sum, but sends the whole archive between regions, and a cut can still yield two. So such an archive says that it has no sum.
- A new stream may begin later than the old one. Holding the switch until no subscriber was behind it needed every stream's floor and readers in the steward, and a reader's place is known only to within two minutes. The gateway now asks the retiring stream when the new one says `too_old`, and that stream stays while it is read.

## What went wrong

| what | how it was found | remedy |
|---|---|---|
| A new index was opened with the attributes of the one that served. | The simulator: most of the 38 failures in its first 60 seeds. | A store takes its own set's. |
| A search that was accepted before an `index drop`, and asked after it, would get no hits and no error. | Reading. 200 seeds had not met it. | Its attributes are checked against the set that is asked. |
| A bare `start` went by its cluster file, and not by its saved configuration. | Reading. | It uses the saved one. |
| Resharding a restored cluster's archive marked all the restored history as forgotten. The replay's floor meant one thing to a key-value store, and another to an archive. | Trying it by hand. The simulator has no restores. | An archive is given only its donor's own floor. |
| A third `index` command waited five minutes, since only two old indexes could linger. | A test of real processes. | Eight may. Only a small cluster builds that fast. |

## Calls that waited in a shrink

In two runs of `grow_and_shrink.py`, calls waited 1.2 and 2.2 s while machines were removed. The Rust client leaves a gateway that refuses for the next in its list, but then stays there for a second, so that a closed region is not flooded with connections.
Machines that were added together are neighbours in that list, and were removed together, so each cost a second.

A client that two gateways in a row refuse now asks at once for the list, which names all those that are leaving. Going round every gateway, as the Python client does, was not chosen: in a closed region each client would open a connection to all of them every second.

In one run of c7e210ac on 32 quiet cores, the longest wait in the shrink was 346 ms, and 569 in the whole run. Cold p99 was 76 / 74 / 115, against 54 / 53 / 94 when left alone.
That build also gives each client its own order of gateways, so the gain of each change by itself is not known. The cause was found by reading, and no slow call was traced.

## Not built

- Building is only of low priority. It is not paced by measured spare capacity, and is not given up if the disks fill.
- A running store cannot change its share of memory, so a new copy keeps the share that it had beside the old.
- A PostgreSQL copy's tables hold one set, so the key-value shards of such a cluster are fixed.
