# Readiness means refilled

## The problem

An independent review replaced nine machines one at a time, and waited for `/readyz` between them, as an orchestrator does. Each answered 200 after about 0.5 s, with
"has an empty disk" in the body. At the end every copy of 300,000 acked writes was gone, and `status` said "Catching up". The probe had been written for load balancers, and passed
whenever the node's gateway could serve.

## Options

| | why not, or what it costs |
|---|---|
| Keep `/readyz`, and add a probe for orchestrators | The name that everybody uses would still lose data. |
| Pass when no role reports a trouble | It fails for every election, backlog and cut, and whenever a role takes half a second to answer. It also passes too early: an empty store that replays an untrimmed log reported no trouble, and one that had applied everything had saved nothing. |
| Pass before the cluster is founded, so that nodes can start in turn | An empty node cannot tell a new cluster from one that it cannot reach. After a power cut no node can be ready alone either. So orchestrators must start nodes together. |
| **Pass when every role is refilled; balancers get `/servingz`** | Chosen. Each start of a store costs one early save. |

Hubs and stripe replicas already knew when they counted in full. A store did not. It now takes as its target the highest head that most of its stripe's replicas first offer, and saves
as soon as it has applied that far. Offers say whether their replica is backfilled: the first to be heard is usually on the same empty machine, and offers nothing. After a seeding the target is set again.

A role that is too busy to answer is taken at its last word for ten seconds. Without that a busy node would flap; with no limit, a hung one would let the next machine be taken.

The first version asked for that save through the field that holds a stripe's request for one, and a test showed that it could displace the request.

## What a review changed

| found | now |
|---|---|
| The target came from the first two replicas to be heard. If both lagged, a store was ready with less than the third had trimmed. | Every running replica counts, and one that is not backfilled is waited for. One that is silent for two seconds is not, since otherwise one dead machine would keep every restarted store unready. |
| A role that had been closed, even for good, counted as refilled for ten more seconds. The line that prevents that had been lost in a merge, and had no test. | It is back, with a test on a real process. |
| A folder that had been set aside was released once the new store had moved between two checks. That was too early while it caught up from the log, and never in an idle cluster. | It goes by the same `refilled`. |

## What it gained

The review's script, unchanged, on a busy machine:

| | wait for each node | MiB left: key-value / archive / stream | reads |
|---|---|---|---|
| before | about 0.5 s | 0 / 0 / 0 | refused |
| after | 1.2 to 3.1 s | 224 / 186 / 182 | answered |

## No copy left

No copy can know that by itself. Each says when it has asked all its siblings in vain, and `status` says that the shard is lost when all of them answer and say so.
