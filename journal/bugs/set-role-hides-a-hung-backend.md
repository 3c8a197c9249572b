# A role that was set hid a hung backend

## How it showed
An independent test of PostgreSQL ran `ALTER ROLE node SET role = owner`. A backend that hung between transactions was never left.

## Cause
That role may not see what the login's backends wait for, and unknown counts as busy.

## Fix
The probe goes back to the role that logged in.

## Test
`testing/interop/test_postgres_upkeep.py`, `test_a_backend_that_hangs_is_left_for_a_new_one`.

## Cost
One more statement in each probe.
