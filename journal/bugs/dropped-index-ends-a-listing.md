# Dropping an index ended the listings that were using it

## How it showed

In the audit's first run with `index drop` (seed 9703), three searches that were being paged through got `invalid` for their next page, while `status` said that the old index was kept for them.

## Cause

A later page is planned on its first page's index, and checked against that index's attributes. But every call was first validated against the attributes that serve now.
The tests paged across a reshard, which leaves the attributes as they were.

## Fix

Validation leaves a later page's attributes to the check that its plan makes.

## Test

`crates/cli/tests/processes/resharding.rs`: `a_listing_goes_on_after_its_index_is_dropped`, and the audit's `indexes_are_added_and_dropped`.
