# One amendment could require an edition and write it

## Who found it
A review of the code, as two leads.

## How it showed
In a unit test. `/admin/amendment` took both steps of `upgrade finish` at once, so new formats could be written before every node had shut the old release out. No command sends that.

## Cause
Only the command kept the rule. The leader also checked less of a new configuration than its voters assert, though no amendment is known that passed one and failed the other.

## Fix
An amendment may write only an edition that an earlier one required. It ends with every check that a hub makes of the committed configuration.

## Test
[`tests.rs`](../../crates/model/src/cluster/change/tests.rs): `one_amendment_cannot_both_require_an_edition_and_write_it`. The added checks have no test, for want of a trigger.

## Cost
None.
