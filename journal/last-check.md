# The last check

An independent review recorded what clients sent and got back from a release build of 1a562a17, while nodes failed under load. It checked that record against
[the list of promises](../testing/audit/promise-list.md). It **found no wrong answer and no lost ack, and one breach of promise 19.** The run had 16 cores of a shared machine, at a load of 100 to 350.

| what ran | seed | calls | faults | result |
|---|---|---|---|---|
| Leaders killed and half cut, restarts beside a dead machine, hung disks, a crowd | 13400 | 576,103 | 36 | **a region waited for `vouch`** |
| Backups, exports and an import; restores, which are trimmed and resharded | 13401 | 55,815 | 44 | passed |
| Indexes added and dropped on a secured cluster; a revoked token; cuts in a merge | 13402 | 68,239 | 19 | passed |
| Disks that really fill: one, two, a cut-off region's, a shard's, and all | 13403 | 80,994 | 11 | passed |
| [The recorded check](../testing/interop/README.md): Go, Python, Rust, gRPC, PostgreSQL and S3 | 13404 | 15,865 | 17 | passed |
| [An outside audit](reports/outside-audit.patch): broken links, wipes, wrong dates, a flood | 13405 | 95,185 | 9 | passed |
| Machines added, replaced, removed and repaired | 13406 | 115,406 | 17 | passed |
| Shards split and merged, and a reshard abandoned | 13407 | 107,377 | 11 | passed |
| Crashes in a refill, a missed rebuild, blackouts | 13408 | 105,321 | 25 | passed |
| Regions restored and destroyed, bad disks, wrong dates | 13409 | 123,105 | 30 | passed |
| An upgrade to `next-release`, back, and forward again | 13410 | 62,405 | 31 | passed |
| A retention of 10 s, wrong dates, stores rebuilt from the trimmed archive, and each library's searches in transactions | 13411 | 28,680 | 14 | passed |
| The released version's folders and client, with no load | | | | 9 tests passed |
| `overload.toml` at scale 0.02 on three cores, and the merger's leader killed | 13413 | 856,198 answers | 1 | every answer right |
| Emulated power loss and disk errors | 13414 | 37,211 acks | 35 | passed |
| A cut-off region's hubs put back further than its stripes | 13415 | 4,309 | 10 | passed |

The recorders for full disks, retention and skewed snapshots are in [a patch](reports/last-check-recorders.patch). The other runs with the same parts were:

| commit | seeds | result |
|---|---|---|
| b06c94e2 | 13000-13113 | Promise 11 was broken; the rest passed. |
| 067b7a9e, six parts, at a load of up to 340 | 13200-13208 | The breach below. Also, one region had no turn at a hot attribute for 30 s, and a write of 300 KB got no answer in 30 s. Starved cores are the likely cause of those two, which was not shown. |
| b436885d | 13300-13315 | The breach below; the rest passed. |

## A killed replica is not always suspended

A stripe's machine is killed, and 6 to 9 s later another of its region restarts. The survivors should have [suspended](second-restart.md) the first within half a second, and had not.
So the region gave no ack until the first was back, and `status` asked for `meridian vouch`. The other regions went on.

```sh
python3 testing/audit/run.py BINARY --nodes 6 --cores 2 --seed 13400 --scenario the_mergers_leader_fails_repeatedly \
    --scenario sequencer_leaders_fail_repeatedly --scenario a_machine_restarts_while_its_neighbour_is_down
```

It failed in all three runs on 067b7a9e and later, at loads of over 200. To compare builds, it was then run with no other work on the machine: it passed three times of three on both 1a562a17 and b06c94e2.
So it seems to need busy cores. It also passed once on b06c94e2 at a load of about 100; that build was not tried at a higher one.
Single kills of a stripe's machine under load left some group without a suspension after 2.5 s in 2 of 9 tries on b06c94e2, and in none of 9 on b436885d. An idle cluster suspended every time.

It is not traced. By reading, the one sign that a process has ended counts only if the member was in reach then, is not heard afterwards, and is left out within 2 s. Otherwise the minute of silence applies.
Those ways to miss it, and a fourth, [have since been closed](second-restart.md#missed-suspensions).

## Writes out of order, now fixed

[That bug](bugs/a-write-outlives-its-bookmark.md) was thought rare. On real processes of b06c94e2, it reordered 12 of 12 chains of bookmarked writes at the first try.
The same seed passes with the fix. The recorder first looked for the advice to rebuild in the wrong field of `status`, and was corrected.

## By reading

- 737d824c closed one of three ways to [strand a shard's last copy](bugs/changes-never-end.md). Unit tests showed the other two, which are fixed.
- A recall could outrank a live leader's next configuration. It is now made only if no leader has outlived the blackout. Its story repeats the operator's word, so it does not show that one is enough.
- Every other test that was replaced is as strict as before.

## Not checked

- Any later commit.
- The brief's sizes and rates, a backlog of minutes, and a store that lags for long.
- Whether commits collapse beyond capacity, or a flood delays a bystander. The machine was too busy to time those.
- An upgrade from 953ad49e under load, PgBouncer, PostgreSQL's failover, gzip, and clusters of one region.
- Searches in transactions with narrow tokens or a dropped index, clocks that leap or race, and a full quota.
