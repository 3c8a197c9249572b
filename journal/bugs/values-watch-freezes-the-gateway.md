# One watch with values freezes a gateway

## How it showed
An independent test of the guards added 32,768 attributes to an entity of 140,000. A watch with `values` then stopped its gateway for 25 s, and each gateway that it failed over to.

## Cause
`EntityState::apply` inserted each new attribute into a sorted vector, so its time was the product of the two counts. The Rust library and the PostgreSQL copy use it too.

## Fix
It appends the new attributes, and merges them in once. The same watch then took 0.5 s, and a bystander waited 30 ms.

## Test
`a_wide_write_is_merged_into_a_wide_entity_in_one_pass`, in `crates/model/tests/entity_state.rs`. Before the fix it had not ended after 30 s.

## Cost
A write that adds an attribute compares each of the entity's names once, where it used to move half of them.
