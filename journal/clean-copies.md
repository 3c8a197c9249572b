# Each copy says how far it is clean

**The problem.** [A purge](purge.md) recorded only its end, in the configuration. A disk that was rolled back, or a set that the log had lost, brought values back while every command said that they had gone.
Three files deleted copies by rules of their own, and a look that failed counted as an empty one.

## Where the claim is kept

| option | verdict |
|---|---|
| A position in every role's folder, log, schema, manifest and status message, in edition 4 | This was the review's design. It changes five formats, and most of it says again what a store's stamp says. Not built. |
| One position for each node's folder | A single role's folder can be put back, or be on another disk. Not built. |
| No claim: clean every log at every start | Every restart would make `erasure status` fail for a minute. Not built. |
| **A mark in each log's folder, and each store's stamp** | Chosen. It changes no format, and so also holds for data that 0.4.0 purged. |

- A log's mark is an empty file, which is named after the purge's position and the first clean file. It is void if an earlier file is beside it, as when a backup is unpacked over the folder.
- A store's stamp has the hash of its set, with the set's purge. If the stamp is the role's own, the copy is as clean as its set. Any other is clean through nothing.
- PostgreSQL is asked for old rows, which is as cheap as reading a claim.

One survey reads all of these, and gives each finding a fate: it is passing, deletable, an operator's, or unknown. The node, `purge`, `erasure status` and `verify` all use it. Until edition 4 is written the last two go by the configuration, since an earlier release cannot answer.

## Cleaning unasked

A log whose mark is short of the last purge notes where its own tapes end, and purges itself once they have been trimmed past there. It notes that only when it is refilled.
Our first idea was the ends at its start, which would make a new log clean at once. But two replicas that are rolled back together can then hand each other old records.

The first time, the cut still comes from the command. A node alone cannot know of another region's backlog.

A damaged copy is reported as a leftover, so that the steward's rule for old folders decides. A new order for such copies was not needed, and would have been a second rule.

## Comparing sets

The command cannot do this, since stewards switch sets without it. So each region's steward asks for the sum of state that `verify` uses, through its polls.

- It takes one copy of each shard. A fault of one copy is `verify`'s business, and loses nothing.
- It takes the least position that they have all reached. The greatest would wait for ever for an old copy that has stopped.
- It compares state, and not history. A purge changes the history by design, and a retention trims the two sets at different moments.
- An index and a stream are not compared. They can be rebuilt from the archive, and `purge` verifies them afterwards.

The review also asked for an assertion that a replay changes no row after its entity's marker. That would only repeat the condition on the line above it, and the comparison tests the same from outside.

## What is left

- A hub's node that has no gateway and no stripe cannot move an idle log. It finishes cleaning at the next write, or the next `status`.
- The simulator runs the steward's rule, the comparison, the readers' limit and the emptying of proposals. It has no files, so the survey and a log's own cleaning are tested only on processes.
