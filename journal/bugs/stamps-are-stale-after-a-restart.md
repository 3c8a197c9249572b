# A stamp that is given just after a restart is already old

## How it showed
An independent test of the stores saw 11 transactions get `too_old` after restarts, with stamps of seconds before. On a lone node of 0.2.0, the first stamp after a kill was before the last acked position in seven restarts of seven.

## Cause
A gateway gives stamps once any hub has spoken, and a hub that is starting reports how far it has replayed. If a table has forgotten an id with a later stamp, the new one is `too_old`. Nothing runs, so no answer is wrong. The libraries take a newer stamp, unless an HTTP proxy is in the way.

## Fix
`/v1/stamp` waits until a hub has caught up. It cannot wait only for that: a region can stay `starting` while the global log is stopped, and its `regional` writes need stamps.
So it also answers once the hubs have come no further for a second. A replay that pauses for that long still gives an old stamp, which costs a `too_old` and no wrong answer. Having the hub say when it is done would take a new message.

On a lone node, the first stamp after a kill was 500 positions short in six restarts of six, and is now right in all six.

## Test
`crates/roles/tests/gateway/starting.rs`: `a_stamp_is_not_taken_from_a_hub_that_is_still_replaying`, and the one after it.

## Cost
A gateway that starts while all of its hubs are catching up gives no stamp until one has.

## What is left
Only a hub knows whether its replay has ended, and it does not say. `a_stamp_is_not_taken_from_a_hub_whose_replay_has_paused` is expected to fail.

## What was tried
Two changes were built. In the simulator, every node was killed under load, some were started, and east was asked for a stamp 4 s later. There were three choices of nodes, with four seeds each.

| change | result |
|---|---|
| none | Every run gave a stamp. Six of twelve were one or two positions before the last ack. |
| No stamp until a hub has caught up, however long it pauses. | The expected failure passes. But with two regions back and east vouched for, east took `regional` writes and gave no stamp, in four runs of four. |
| Hubs say whether they have certified all that they know to be committed, and the gateway waits for that too. | Every run gave a stamp, and all twelve were one or two positions short. |

The first trades a `too_old` for a region whose clients can give no new id a stamp. The second changes a message, and shows that the end of a replay is not enough: until the merger has a quorum,
a hub cannot know that its last folds were committed. These runs had no pause in a replay, so they do not measure what the second gains there. Neither was kept.
