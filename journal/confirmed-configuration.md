# Knowing that a configuration is the log's

## The problem

The configuration is committed in the log, and [spreads beside it](live-change.md#how-it-spreads). Independent tests found nine bugs in which a node or a command acted by a stale or a lost one.

## Nodes

| option | |
|---|---|
| Put the version in verdict batches, the feed, the hubs' progress and bookmarks | It is exact. But it changes `records` and `peer`, so it protects no cluster before `upgrade finish`. Released clients decode bookmarks, and a spare gets none of these messages. |
| Count any poll as confirmation | An emptied hub's node polls by the cluster file, and a paused one by what it last had. |
| **Each poll says through which log time its version had every change** | Chosen. That stays true however late it arrives, so it needs no clock. Polls are JSON, and 0.2.0 skips the new field. |

Only the last was built. A node goes only by polls of its very version: one that is ahead of the hubs may be from a lost branch.

## Lost configurations

Before the log has gone on, a hub cannot tell a version that it missed from one that a restore has lost. Nor can it wait, since after a blackout the log may need a move that only another hub knows of.
So the rule goes by the sender, which must have a hub in the configuration that it sends. The two versions that need no fold, a lifted drain and a recall, are taken from anybody.

Committing the configuration again after every restart would also outrank a lost one. But it comes too late for a node that starts with the others, and would end the cluster file's say in every cluster.
It is done only when a lost one is met.

## Commands

| option | |
|---|---|
| Commit an empty amendment | Reading would take an admin's token, and end the cluster file's say. |
| Take the highest version of most hubs | A change can be committed while only the leader knows that. |
| Ask one node, which asks the others | It would work where the command reaches only one region, but takes new messages, and so a finished upgrade. |
| **A read index, made by the command from the hubs' statuses** | Chosen. It keeps no state in the cluster, and works against 0.2.0. |
