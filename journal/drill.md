# A drill of operator's commands against faults

Most hangs lay in the supervisor, the commands and the connectors, which the simulator never runs. So `testing/interop/drill.py` draws commands and faults from a seed, on real processes.

Seven seeds have run, once each, and all passed, in 50 to 155 s on a busy machine. That is too few to put it in CI.
A planted bug made `reshard` return before its switch. Seed 0 caught that, and seed 1 did not, since reports are checked only once the fault is healed.

## What it does not check yet
- That both the command and `status` name a wait. Either will do.
- What a retention deletes. Nor has any seed yet restored into three regions.

## Leads
- Seed 1: `node replace west-1`, beside a paused node, said that its own replacement "already has a hub". A second run succeeded.
- Seed 203: with S3 paused, `backup` failed with "r1/archive/5.0 did not save", which names neither S3 nor a node.
- Seeds 303 and 102: a reshard took 75 s beside a paused S3, and another had not ended after 35 s beside a hung disk.
