# The last check

An independent review recorded what clients sent and got back from a release build of 839fb7da, while nodes failed under load. It checked that record against
[the list of promises](../testing/audit/promise-list.md), and **found no wrong answer and no lost ack.** The machine's 32 cores were shared, at a load of up to 190.

| what ran | seeds | calls | faults | result |
|---|---|---|---|---|
| An outside audit: kills, pauses, cuts, old and empty disks, restored and destroyed regions, wrong dates, floods | 11002-11005 | 1,061,915 | 65 | three passed; one reported a stall |
| Emulated power loss and disk errors, counting acks and resends | 11006-11009 | 203,087 | 230 | passed |
| [The recorded check](../testing/interop/README.md) of the clients | 11010 | 52,591 | 43 | passed |
| A new recorder, on a secured cluster | 11100 | 51,188 | 43 | passed |
| The same, with no kills for 120 s, so that the indexes flush | 11103 | 37,248 | 32 | passed |
| [The audit](../testing/audit/README.md), with every node killed as soon as `status` shows a drain | 11101 | 116,775 | 3 | passed; each move ended with no operator |
| The audit, with a cut of 85 s, a brief return, and a hub's restart in a second cut | 11102 | 147,107 | 4 | passed |

## The new recorder

It is not in this repository. It replays the log from three regions' watches, which were identical, and it caught seven breaches planted in its record.

- **Searches in transactions.** 66 callers entered and left groups of at most three, some committing 25 s after their search. None ever held four.
  All 6,346 such commits over HTTP and 15,687 from Python were fresh. All 9,985 rejections over HTTP were needed, and named exactly who had entered or left.
- **Ranges and sorts.** All 3,933, over about 40,000 changing entities, agreed with a scan at their position, and each scan with the log.
  In seed 11103, history expired in every region, and a profile showed sketches being written. Three kills followed. Seed 11100 may not have flushed: two regions still served its first position after three minutes.
- **Order.** 575,039 plain writes took effect once and in order. Of those, 3,186 were light and followed a heavy one to their entity in one call. 206 calls were resent.

Its first run failed by three mistakes of its own: a missing import, expecting unsorted hits in key order, and sorting by an attribute that the demo's data also has. The seed was kept.

## The stall

In seed 11003 two regions gave no answer for 16 s. Both had restarted whole while the third was dead, and their logs say `uncompared`. That is
[a wait that promise 19 allows](../docs/operations/fault-model.md#what-it-waits-for), and the outside audit does not excuse it. But answers resumed about 4.0 s after the third region's return, where the bound is 3.6 s.
The load was about 170, so starved cores are the likely cause. That was not shown, and the run was not repeated.

## Not checked

- Any later commit.
- Upgrades, reshards, indexes built under faults, backups, retention and old data. Runs for reshards, indexes and backups were stopped unfinished, to free the machine.
- Full disks, a slow store's effect on others, and load beyond capacity.
- Searches in transactions with narrow tokens, a dropped index, or the Go and Rust clients.
- Whether a drain was given back without the log, a rebase deferred, or resends split into portions. The faults were aimed at those, but a client cannot see which path ran.
