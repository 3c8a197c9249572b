# A survivor restarts as a moved replica's successor registers

**How it showed.** An independent review ran `testing/audit/run.py BINARY --seed 9721 --scenario a_machine_is_added_and_another_removed`, after another scenario. `node add` had not finished after 180 s.

**The cause, from the logs and by reading.**

1. A stripe's replica had drained from west-1, and its successor had started empty on west-4.
2. West-2 was killed and restarted. It was never registered again.
3. The steward saw a group without a quorum, and gave the replica back to west-1.
4. West-1 was told that it had been superseded. So the successor's registration was already in west-3's log.

That record also ends west-3's [sponsorship](../second-restart.md) of west-2. The group then has one member that counts, and can commit no registration. The move stays queued, and the new node's stores stay `refilling`.

## The fix

A first step narrowed the window from a failure timeout to one commit: a leader registers a successor only if it has heard the survivor since it last heard the successor.

Now the successor [stands in](../second-restart.md#taking-in-a-successor) before its registration is proposed, so the three together are a quorum. A steward does not give back the role of one that stands in, unless a survivor has lost its vote or is dead.
The first 700 simulator seeds found that exception (400030207), and an old disk whose `status` said that it stood in though the others had fenced it off (480030192).

The same hang had two more ways in, which are closed with it: a survivor's restart while a registered stripe replica waited for the other regions' batches, and the registration of a superseded disk.

## Tests

In `crates/replication/tests/replicas/suspended.rs`: `a_survivor_restarts_while_a_successors_registration_is_in_flight`, and `any_members_restart_at_any_step_of_a_successors_joining`.
