# Writes of 0.3.0 passed for erasures after the upgrade

## How it showed
An independent test of erasure used 0.3.0 to remove an entity with the attribute `_meridian/erased`, and to write a key under `_meridian/erased/`. After the upgrade the first hid a history, and the second made a restore erase a key.

## Cause
An erasure is two ordinary writes under names that 0.3.0 had not reserved.

## Fix
`upgrade finish` has one copy of each shard of the archive search for both kinds, before it leaves edition 2. It names what it finds and changes nothing, unless it is given `--vouch`. The way back to 0.3.0 is still open then.

The first plan was to ask whether the archive had ever met a reserved name. Its table of names holds about 125, and says yes to every name once it is full. So the purge's own search for markers is used, which is exact.
Other reserved names mean nothing, and are not refused: the operator could only have vouched for them, since the archive never forgets one.

What 0.4.0 has already upgraded cannot be told from a real erasure, and stays one.

## Test
[`upgrading.rs`](../../crates/cli/tests/processes/upgrading.rs): `a_write_that_would_pass_for_an_erasure_must_be_vouched_for`. [`archive/tests.rs`](../../crates/stores/src/archive/tests.rs): `lookalikes_of_erasures_are_found_however_many_names_an_archive_has_met`.

## Cost
Finishing an upgrade from 0.3.0 needs a copy of each shard of the archive, which saves once. One whose table of names is full reads all its postings.
