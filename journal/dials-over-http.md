# Dials of the libraries that use HTTP

## The problem

An independent test of storms of dials read that Python, Go and Java counted failures by call. A probe had 400 ms, which doubled only when every gateway had failed the same call. With 27 gateways no call lived that long, so a client of a slow region dialled one gateway after another for good.
Each call in progress has its own connection, and each dialled the next gateway by itself.

## What was chosen

- **A budget.** After a silence, one probe that all calls share must be answered before any call goes to the next gateway.
- **A backoff.** Each probe in a row that times out doubles the next one's timeout, to 3.2 s. Once every gateway has failed a probe, a pause of up to 320 ms goes before the next. An answer to any call resets both.
- **A region is down after three timeouts,** however many gateways it has. A call that can go elsewhere then spends only 400 ms on it, once in 3 s.
- A call that runs out of time while its gateway answers others no longer moves the whole client, in Go and Java. Python had that rule.

These times follow from the constants, for gateways that accept connections and never answer:

| until a call reaches | before | now |
|---|---|---|
| the second gateway | 1.4 s | 1.4 s and a probe's round trip |
| the third | 2.8 s | 2.2 s and a probe's round trip |
| another region, from one of 3 gateways | 4.2 s | 3.8 s |
| another region, from one of 27 | 38 s | 3.8 s |

`testing/interop/test_dials.py` counts the gateways that are tried and the calls that reach them. No storm of these libraries was measured at scale.

## What was not

- **A longer first probe.** The trials of the Rust library showed that it makes failover miss promise 19.
- **A limit on handshakes in progress.** It would also spread the first dials of a burst. But waiting calls must then take whichever connection comes free, in three different pools, and Go's transport goes on with a dial that its call has left.
- **Doubling alone.** A region that is paused whole would have taken longer to leave than before. The limit of three timeouts pays for it.
