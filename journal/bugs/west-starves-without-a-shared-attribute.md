# A region starved when callers shared an entity but no attribute

## How it showed

Twelve callers read a whole entity, and each set an attribute of its own. In an independent review, west committed none of 400 attempts. In the
simulator the regions had 312, 39 and 0 commits.

## Cause

Queues were by attribute, and a transaction joined only that of an attribute that it wrote. These callers never met in one, so the nearest always won.

## Fix

Conflicts with transactions, removals included, are now also counted for the entity. A transaction that reads an entity whole and writes any of it
joins the queue of the entity's hottest field, whether or not it writes that. The hottest is the entity itself, unless one attribute has two thirds
of its conflicts. So where callers do fight over one attribute, those who read it by name and those who read everything still share a queue.

A transaction that writes an entity only through `from`, or that only reads it, still takes no turn.

## Test

`testing/sim/tests/rivals.rs`, `callers_who_read_a_whole_entity_take_turns_though_they_share_no_attribute`.

## Cost

Such an entity commits at the pace of turns: about 270 times in 17 s in that simulation, where the nearest regions alone had 351. Entities take
places in the table of 2,048 contended fields, so it tracks as few as half as many attributes.
