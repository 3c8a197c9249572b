# An import hangs up on a slow node, and resends until it fails

## How it showed
An independent test of stalls let a node run for 3% of the time. `import` failed after two minutes with almost no row counted, though the gateway had acked over 130,000 writes.

## Cause
A ping waits behind the calls that came before it. The Rust library hung up after at most 3.2 s and sent its call again, so the resends alone kept every ping late.

## Fix
The library keeps a silent link, and [resends only where a gateway has answered](redials-outlast-a-pause.md). The same import then ended in 66 s.
Its gateway still acked 77,000 writes for 40,000 rows, so some calls are sent twice. That was not traced; a new link to the same gateway may answer before the old one does.

## Test
`a_slow_gateway_that_has_no_rival_keeps_its_calls`, in `crates/client/tests/silence.rs`.

## Cost
None of its own.
