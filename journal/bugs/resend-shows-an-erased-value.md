# A resend showed a value after its erasure had been acked

## How it showed
An independent test of the core had one hub hear from the others 150 ms late. The resend of a rejection, with the erasure's bookmark, still showed the erased value in 11 of 36 tries.

## Cause
The sequencer's leader answered a resend from its own certifier, however far behind that was. The gateway had had the erasure from a quicker hub.

## Fix
The leader answers only outcomes that show no value. Any other resend goes through the log, and so comes after every erasure that was acked before it was sent.
Sending the bookmark's position with the proposal would have needed a new message, and left a resend with no bookmark as it was.

A chain's pending values had the same gap, by reading. A gateway now drops them if its snapshot has a removal of the entity that the hub had yet to certify.

## Test
[`verdict_stage.rs`](../../crates/roles/src/hub/verdict_stage.rs): `a_resend_whose_outcome_has_a_value_is_left_to_the_log`. [`turns.rs`](../../crates/roles/tests/gateway/turns.rs): `a_pipelined_read_is_shown_no_values_from_a_hub_that_has_missed_the_entitys_removal`.

## Cost
The resend of a rejection or a decline that has values takes a position and a commit's time, where it took a few milliseconds. The resend of a commit is as quick as before.
