# An import hangs up on a slow node, and resends until it fails

## How it showed
An independent test of stalls let a node run for 3% of the time. `import` failed after two minutes with almost no row counted, though the gateway had acked over 130,000 writes.

## Cause
A ping waits behind the calls that came before it. The Rust library hung up after at most 3.2 s and sent its call again, so the resends alone kept every ping late.

## Fix
The library keeps a silent link, and [resends only where a gateway has answered](redials-outlast-a-pause.md).

## Test
`a_slow_gateway_that_has_no_rival_keeps_its_calls`, in `crates/client/tests/silence.rs`.

## Cost
None of its own.
