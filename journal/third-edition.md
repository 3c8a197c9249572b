# The third edition, and what became of the first

**The problem.** 392a65a0 was released as 0.3.0, so a change of any format needs edition 3. A build writes only two editions, and so no longer writes the first.
As it stood, such a build refused any cluster whose configuration named edition 1. That is every cluster of 0.2.0 or 953ad49e, every cluster file with no `edition`,
and any cluster of 0.3.0 whose upgrade was never finished. But what a release has stored must open whole in every later one.

## Options

| option | what it costs |
|---|---|
| Keep writing edition 1 too. | Fourteen branches in thirteen files stay, and each new format needs three writers. |
| Refuse, and have the operator go through 0.3.0. | The folders do not open, which breaks the promise. |
| A command that rewrites each stopped node's configuration. | The configuration is also in the log, whose bytes are hashed and cannot be rewritten. It is one more step and one more mechanism. |
| **Read edition 1 as edition 2.** | One `max` in `Cluster::editions`. Every node must be stopped. |

The last was chosen. It is safe because no verdict differs between the two editions: the second only adds messages, fields and kinds of change.
The oldest version of `peer` that is read rose to 9, so a node that still writes edition 1 is refused by name, and nothing that it sends is misread.
That argument does not carry over to edition 3, so the rule names edition 2 and not "the oldest that this build writes".

An operator who rolls one node of an edition-1 cluster by mistake gets a node that its peers cannot reach, and whose log says why. That node cannot go back to 0.2.0.

## What was deleted

- The branches on edition 2 in the configuration's changes, the steward, page tokens, restores and the gateway.
- The way that a stopping replica disguised its lock, so that 0.2.0 could take the folder back, with the command `StopSponsoring`. Folders that 0.3.0 stopped have that disguise, so its reader stays.
- `vouch`'s translation of a waiver for a node of 0.2.0.

Three known issues went with them, since each needed edition 1: `going-back-beside-a-dead-node-stops`, `switch-to-an-unbuilt-set`, and the second case of `clone-beside-a-dead-replica`.

## Reserved names

Erasure will need keys and attributes of its own, and users must have a release in which to move theirs out of the way. So a write that names a key or an attribute
under `_meridian/` is `invalid`. Reads still work, so nothing that was stored is hidden. Removals are refused too, since a null write is to be erasure's marker.

**One way in is left.** A transaction's write may take its key from an attribute's value, with `from`. The certifier resolves that, and an old fold must give the same verdict for ever.
So refusing such a key needs a rule that starts at a fold. Nothing reads the reserved names yet, and that rule must land with the first feature that does. It came with [erasure](erasure.md).
