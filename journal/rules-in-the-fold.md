# A fold states its rules, and the log's hash takes in its verdicts

## The problem
Every hub certifies for itself, and a restart makes the last verdicts again. Release 0.4.0 switched a new rule on by "the fold has dates", which 0.3.0's folds have too.
So the two releases decided one log differently, and acked payments were lost. Nothing compared the verdicts, so `status` said `Healthy`.
[upgrade-splits-a-verdict](bugs/upgrade-splits-a-verdict.md) and [split-verdicts-go-unnoticed](bugs/split-verdicts-go-unnoticed.md) have the cases.

## New folds
A fold's record ends with a number, from the very fold that has edition 4 written. A gateway can hear that this fold has committed before the leader does, since voters send each other their acks.
Had the number begun when the leader heard, an erasure could have been folded under rules that have none. A leader never states less than the fold before it, so one with a stale configuration does no harm.

The number is not a field of `Fold`'s own encoding. The merger's checkpoint is a fold and then the doubtful times, and a new trailing field would have eaten those.
It costs six bytes a fold, since the two trailing fields before it must then be present.

## Folds that are stored already
They state nothing, and three kinds of release may have decided them.

| option | why not |
|---|---|
| Go by the last configuration in the log before the fold. | A hub that starts from a checkpoint does not know the configuration at a fold that it has yet to certify, and editions 2 and 3 have no room to save it. It would also commit what 0.4.0 had declined under edition 2. |
| Go by the edition in force. | The rule would change at `upgrade finish`, at another fold on each hub. |
| Go by `keeps_gaps` in each request. | Only requests with an id have it, and it is another field's meaning. |
| **Go by whether the cluster has ever required edition 3.** | Chosen. |

Only 0.4.0 takes a cluster to edition 3, because this build goes from 2 straight to 4, records that in the configuration, and refuses an older command that asks for 3.
So the answer is a constant of the cluster for as long as this build runs it, and every hub agrees with the old hubs beside it.

**What can be known of the folds of edition 2 in a cluster that 0.4.0 upgraded.** Their beginning was decided by 0.3.0, their end by 0.4.0, and their middle by both. No fold shows which.
But this build makes a verdict again only if no tape that it can reach has it. That is true only of the last folds before a stop, and every node ran 0.4.0 before the upgrade could finish.
A hub that is behind [only copies](bugs/clean-stop-splits-a-verdict.md) such verdicts. So rules 3 are right for all that it can meet. A hub whose configuration is stale learns the log's before it certifies any fold that follows the change.

Such a hub can *adopt* verdict batches sooner, and a bare node always starts from its cluster file. It would then miss an erasure, and keep values that the other hubs have dropped.
So the certifier sets aside the markers that it meets under rules 2, and takes them for erasures if it learns that the rules were 3.

**A cluster that runs 0.4.0 and has not finished** looks like one of 0.3.0, by design, so that it could go back.

| way to tell | why not |
|---|---|
| Ask `/admin/status`. | A node has no token. |
| Say `peer` 8 in our hellos, which 0.3.0 reads and 0.4.0 does not. | It holds for ever and costs nothing, but the node would only be silently unready, and an emptied node could not learn of a finished upgrade. |
| A merger's checkpoint with no doubtful times is 0.4.0's. | It comes only after 10 s, travels in snapshots, outlives a return to 0.3.0, and edition 1 has it too. A wrong refusal would keep a release's folder from opening. |
| **Send each node one hello of edition 3.** | Chosen. 0.3.0 cannot read it, 0.4.0 answers it in edition 2, and this build answers by the question's name. |

A node asks before its roles start, for up to 0.5 s, and goes on asking the silent ones. A node that is put on 0.4.0 later is not noticed. It would split with the nodes of 0.3.0 just the same.

**A lone node, killed and started with this build.**

| it ran | the last verdicts are made again by | result |
|---|---|---|
| 0.3.0 | rules 2 | The same. |
| 0.4.0, finished or founded by it | rules 3 | The same. |
| 0.4.0, not finished | rules 2 | A pointer to a reserved key that was declined in the last moments before the kill now commits. |

The last row cannot be mended. Take one folder of 0.3.0, start it with either release, send the same transaction, and kill the node between the answer and the write of the verdict batch.
Both releases have then written the same records in the same formats, and one has said `committed` and the other `declined`. No function of the folder gives both.
Refusing to start would refuse the first row too, which is the documented upgrade. Committing loses no data. The changelog therefore asks for the upgrade to be finished first.

## Comparing verdicts
| option | what it needs |
|---|---|
| A second hash, in heartbeats, checkpoints and commit batches | Its own comparison, its own list of dissenters, and a rule for when the log's "same" must not clear one. Stores that had applied a wrong verdict would stay wrong in silence. |
| The leader's hash of earlier verdicts, in the fold | The leader may be the odd one. |
| Half of the hash for the log, and half for the verdicts | It weakens both to 32 bits, only to keep the driver's early check of copies. |
| **One hash, of the fold and its verdict batch** | Chosen. No message, field or rule is new. |

Hubs, stripes, stores and backups already compare that hash, and refuse a record that does not continue it. So a stripe takes no mixture, and a store with a wrong verdict is found as well as its hub.
The cost is that a fold's hash is known only once it is certified. The driver lays folds out without it, and adopts a copy only at the start of a run or after another copy, when it knows what the copy must continue.
The assertion that a copy equals the hub's own batch is gone. It never fired, and a restart after it would have adopted the others' verdicts and hidden the split.

A hub stops if most hubs of any one region differ from it, as on a fork. So one odd hub stops alone, and an odd region stops the others too. The log is the same on both sides, so the majority could go on.
But each side may have acked what the other declined, and during an upgrade the majority may be the build with the bug. So the operator chooses.

The first wrong answer is not prevented: a gateway takes the first verdict that comes. Holding it for a second hub would put a hop on every transaction's path.

**Hubs that had split under 0.4.0** begin the chain from the same hash, since older folds hash as they did. Their stores still differ, which only `verify` shows.
Their tables of outcomes differ too, so a resend of a split request that reaches the log now stops the cluster. Seeding the chain with a digest of that table would have stopped such clusters at `upgrade finish`,
and missed every split whose id had been settled.

## What was run
Every cluster had three regions of three nodes, unless it says otherwise.

| trial | result |
|---|---|
| A mistake planted in one hub | Its node was unready 0.03 s after the verdict, in 2 runs of 2, and the rest went on. In one run its region's reads showed the wrong commit at once, and no longer a second later. |
| A cluster that had split under 0.4.0, with the odd region then rebuilt | `verify` named that region, and agreed after the rebuild. Resends had one outcome everywhere. |
| The same on three nodes of one region, backed up and restored | `verify` named one key-value copy and one stream, and agreed on the new cluster. |
| Three nodes of an unfinished 0.4.0, with and without TLS | This build exited at its start, and also when the others came up after it. |
