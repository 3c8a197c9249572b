# The dedup table records which ids it has dropped

**The problem.** After a cut on 108 machines, 1.5 million resends got `too_old`, though those requests had never reached the log. Their clients could settle nothing while those were unknown, so later outcomes filled the table.
Dropping an outcome raised its client's floor, which also covered every lower id that had never run. No promise was broken, but those callers could not learn their outcome by resending.

## The rule

A gateway's own name already had a sparse bitmap of dropped ids. Every client [now has one](../crates/replication/src/dedup/session.rs), for as long as it has dropped ids that it has not settled. An id costs a bit there, where its outcome cost 32 bytes.

**Its memory is bounded as outcomes are.** The bitmap is charged to the client, counts as room that may be taken back, and may have half of what the client may keep. Past that, its oldest words go, and the floor rises over them as before.
So no client's least charge has grown, and a quota holds as many names as it did. With 9,000 clients that all have unknown requests, each keeps about 3,000 ids' worth, which is eleven minutes of a dispatcher's.

## Where the rule changes

It decides verdicts, and a stripe's table has the same fault, so it must change at something in the log.

| option | |
|---|---|
| A mark in each fold, and another in each batch | Two mechanisms. The fold's would have to be carried into every verdict batch. |
| **A mark in the request's key** | Chosen. Blocks, verdict batches and batches all carry the key already. It is a variant of an enum, so it takes no more bytes than a stamp did. |

Gateways set it once edition 3 is written. A request with no mark raises the floor as it always did, since old folds must give their old verdicts.

## What is left

An outcome that has been dropped is still `too_old`: that request did run, and [the error says where to look](../docs/guide/api.md#resending).
A client that never sends `settled_below` gets no bitmap once its holder is short of room.

## A bug in the first form

When a word of the bitmap was given up, the floor rose to the word's end, as it does for a gateway's name. That covered up to 63 later ids, so one of a client's latest 64 could get `too_old`.
Seed 2250000002 showed it, with a quota of 1 KiB. The floor now rises only past the word's last dropped id, which is never further than under the old rule.
