# A dead machine with a stream's last copy could not be replaced

## How it showed
An independent test of the operator's tools destroyed every machine that held a stream's shard, and ran `node replace` for each. No command ended, and watches stayed refused, though the archive was whole. With one copy, one dead machine is enough, and a repair waits likewise.

## Cause
A stream [replays the archive](lost-stream-is-not-rebuilt.md) only once every sibling has declined. The copy that is being replaced stays a sibling until its move ends, and the move ends only once the new copy is filled.

## Fix
A stream does not wait for a sibling that a repair is moving. Only a steward makes a stream's move a repair, once the old node is dead: silent for `--repair-after`, or for a minute if an operator is removing it.

At first a command did so too, from one missed poll. An independent review saw that a node which was only restarting would then lose its oldest events.

## Test
`but_not_for_one_that_a_repair_is_replacing`, in `crates/stores/tests/replica/replay.rs`, and `a_streams_move_becomes_a_repair_if_the_old_node_dies_before_the_new_copy_is_filled` and `a_stream_is_given_up_only_once_the_node_that_is_being_replaced_has_been_silent_for_a_minute`, in `crates/steward/src/tests/waits.rs`.

## Cost
The command waits out that minute. If the machine was only down for over a minute, the new copy may have just the last day of events. A subscriber that is further behind then gets `too_old`.
