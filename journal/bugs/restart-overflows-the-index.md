# An index overflows its memory after a restart

## How it showed
An independent test of the stores restarted an index under the load of the peak's busiest shard. From a minute later, and for two minutes, it took four to seven times the processor time, and searches failed.

## Cause
The index forgot how old its changes were, so none expired for 90 s, and its memory had to hold up to 220 s of them. It also took an earlier boot's whole overflow for one step, which no flush may cut.

## Fix
It starts from the ages that every store already saves in its header. Those positions are also ends of batches, and so places at which a flush may cut the old overflow.
A row of its own would have had finer ages. But it would have changed the format, and been missing at the first restart of an upgrade.

## Test
`changes_from_before_a_restart_expire_on_time_from_memory_and_from_the_overflow`, in `crates/stores/tests/index/ageing.rs`.

## Cost
Those ages are sampled every 19 s and not every 6, so changes from before a restart expire up to 13 s later than others.
