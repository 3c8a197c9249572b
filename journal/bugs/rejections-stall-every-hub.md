# Small rejections stalled every hub

## How it showed

An independent review wrote 26,000 attributes in one transaction, and then sent 2,000 transactions of 60 bytes, each with an old read of the last
four. No region committed anything for 13 to 29 s.

## Cause

For each of a rejection's first four conflicts, the turn scheduler asks whether a transaction wrote the field. That decoded the overtaking write, up
to 196 KB of it, after walking up to 768 links. Every hub did it, and nothing was charged.

## Fix

The question is now one lookup in [the index by field](conditions-collapse-over-budget.md), which decodes one name and no value. It asks whether
a transaction wrote the field at that position or since. It is only a hint for turns.

## Test

`crates/certifier/src/recent/tests.rs`, `finding_a_field_takes_few_steps_however_much_else_its_entity_has_taken`, which counts the links loaded.

## Cost

That of [the index by field](conditions-collapse-over-budget.md#cost).
