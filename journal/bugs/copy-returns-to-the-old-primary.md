# A copy left a promoted server for the old primary

## How it showed
An independent test of the clients and connectors failed over by a URL with two hosts, and restarted the old primary. SQL on the promoted server stood still, while `status` said Healthy.

## Cause
Each new reader or scrub began again at the first host. It found an older row there, which counts as a lost lease, so the shard opened again on that host.

## Fix
Readers, checkpoints and scrubs connect only to their writer's host. A shard that opens still takes the first host that will have it, as libpq does, so the guide says to fence an old primary.

## Test
`test_a_copy_stays_on_its_server_when_an_earlier_one_returns`, in `testing/interop/test_postgres_upkeep.py`.

## Cost
None.
