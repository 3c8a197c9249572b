# A survivor restarts as a moved replica's successor registers

**How it showed.** An independent review ran `testing/audit/run.py BINARY --seed 9721 --scenario a_machine_is_added_and_another_removed`, after another scenario. `node add` had not finished after 180 s.

**The cause, from the logs and by reading.**

1. A stripe's replica had drained from west-1, and its successor had started empty on west-4.
2. West-2 was killed and restarted. It was never registered again.
3. The steward saw a group without a quorum, and gave the replica back to west-1.
4. West-1 was told that it had been superseded. So the successor's registration was already in west-3's log.

That record also ends west-3's [sponsorship](../second-restart.md) of west-2. The group then has one member that counts, and can commit no registration. The move stays queued, and the new node's stores stay `refilling`.

## Not fixed yet

`status` asked for `meridian vouch`, and that ended the wait within seconds. A fix must let the record commit or be withdrawn: either keep the successor once it has acked its registration, or let the sponsor drop a registration that only it can hold.

A leader now registers a successor only if it has heard the survivor since it last heard the successor. That narrows the window from a failure timeout to one commit. Stories of the real group cover that, the rest of the window, and the remedy.
