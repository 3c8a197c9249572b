# One slow key-value copy kept a rejoining region closed

## How it showed

After a cut of 30 s, west stayed closed for 119 s because one key-value copy in east was slow. With no slow copy, or
with that one stopped, it took under 6 s.

## Cause

A hub whose own lane feeds no store reported the queue of one that does, so all three of east's hubs reported that
copy's. A backlog goes by the longest queue, and forgives only one voter.

## Fix

A hub also says how much of its queue is borrowed from another lane. Once a queue has stood for the stragglers' 10 s,
that part is left out. So one copy is one straggler, and is passed over like any other.

## Test

`testing/sim/tests/rejoin.rs`: `it_does_not_wait_for_one_slow_copy_of_a_store`.

## Cost

One more field between hubs. The slow copy is still waited for for 10 s, and only one lane is forgiven.
