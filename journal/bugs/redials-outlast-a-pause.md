# Clients' dials keep gateways from serving after a pause

## How it showed
An independent test of storms stopped 27 gateways together for 3 s, under 2,500 Rust clients with TLS. A tenth of the load was then served for 39 s, with 3,400 dials a second.

## Cause
The library closed a link after 350 ms of silence, and then dialled one gateway after another, with 200 ms for each. That time doubled only after a round of all gateways.
Each gateway made its handshakes oldest first, and for callers who had left. Once its queue was longer than 200 ms, all that work was wasted.

## Fix
A silent link stays open, and its calls wait on it until it or another gateway answers. The time for a dial doubles after every three that were taken and not answered.
The gateway begins no handshake on a closed socket, finishes those that it has begun, and takes the newest next. [The options](../slow-is-not-dead.md) say why.

## Test
`crates/client/tests/silence.rs`; `no_handshake_is_begun_for_a_caller_that_has_left`, in `crates/server/tests/auth/mod.rs`; and `a_handshake_that_has_begun_goes_first_and_then_the_newest`, in `crates/server/src/front/net/handshakes.rs`.

## Cost
For 5 s after a silence that ended by itself, a link is given 2 s and not 350 ms, as an overloaded one is. A client that meets four paused gateways in a row waits 400 ms for the fourth.
