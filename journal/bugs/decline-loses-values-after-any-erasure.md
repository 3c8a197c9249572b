# Any erasure took the values out of every remembered decline

## How it showed
An independent test of admitted faults resent a decline after an unrelated entity had been erased, and got `values_omitted`. Promise 8 had been weakened to allow that.

## Cause
A decline can show a value that its transaction copied from an entity that it does not name, and the certifier did not remember which.

## Fix
Under [rules 4](../rules-in-the-fold.md), evaluating a transaction follows each value through `copy` and `add`. The verdict batch lists the sources of a decline's values, so that a hub which adopts it knows them too.
A resend loses its values only if one of those, or an entity that it names, has been erased. A single bit for "it copied" would have left the same fault in every transaction that copies.

That exception must stay, since a purge must leave no erased value on any disk. Declines from before edition 4 keep the old rule until they are forgotten.

## Test
[`stories.rs`](../../crates/certifier/tests/stories.rs): `an_erasure_leaves_the_values_of_outcomes_over_other_entities_whenever_checkpoints_are_taken`. The simulator's oracle checks every resend.

## Cost
A remembered decline takes one byte more, and its sources' keys.
