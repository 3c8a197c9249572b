# Many reads of one entity expired

## How it showed

A transaction with 600 reads of one entity, one for each attribute as the clients' `get` makes them, always expired if one write of 1,000 other
attributes had come between.

## Cause

Each read scanned the entity's writes again, and 600 scans of 1,000 attributes are past the largest budget.

## Fix

Each read is one lookup in [the index by field](conditions-collapse-over-budget.md).

## Test

`crates/certifier/tests/stories/busy.rs`, `many_reads_of_one_entity_commit_past_a_large_write_to_its_other_attributes`.

## Cost

That of [the index by field](conditions-collapse-over-budget.md#cost).
