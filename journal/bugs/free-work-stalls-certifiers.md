# Work that nothing charged for held up every verdict

## How it showed

After one plain write of 740 attributes, an independent review sent 16,000 light transactions that read other attributes of that entity. They took 15
to 56 times the CPU of a control, and a bystander waited up to 15 s.

## Cause

Each transaction could scan 12 KiB of work beyond its budget. No block's cost counted it, and each screen did it again for each hub that asked.

## Fix

Named attributes are [looked up](conditions-collapse-over-budget.md), and scan nothing. A read of a whole entity could still have spent the
allowance, so that is now the 2 KiB that a block's cost does count.

## Test

`crates/certifier/tests/stories/busy.rs`, `a_transaction_scans_no_more_than_its_block_is_charged_for`; and the count of steps in
`crates/certifier/src/recent/tests.rs`.

## Cost

A read of a whole entity that has been overtaken by more than about a dozen writes of ten attributes, where it was about sixty, is sent again with a
larger budget before it is rejected. That takes one more round trip, or several.
