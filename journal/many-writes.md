# Many writes in one call

**The problem.** A plain write's call costs a gateway far more than the write does: a packet each way, a wake-up and a frame.
A depot that has fifty updates in hand paid that fifty times.

## Where the call is taken apart

- *A task in the gateway role, with a state for many stripes.* It would save a little more for each write. But admission, heavy
  requests, bookmarks, resends and the watchdog would each need a second form. Not built.
- *Only in the clients,* which can already pipeline. That does nothing for HTTP.
- **Chosen: at the front door.** It charges for the whole call, makes an ordinary write of each part, and gathers the answers
  ([`server/front/responder.rs`](../crates/server/src/front/bridge/responder.rs)). Nothing behind it has changed, so whatever holds for one write holds for these.
  The checker records them one by one too.

## Whose id?

- *One id for the call.* It is what most would expect. But a stripe remembers ids and not calls, so each write needs a key of its
  own under that id, and promise 8's "64 later ones" would mean keeping up to 64,000 entries for each client that never settles.
- *The call's sequence, plus the write's index.* Whoever numbers calls 42, 43, 44 would collide with themselves.
- **Chosen: each write has its own.** Any of them can be resent alone, or by `/v1/write`. An id on the call is `invalid`, and says why.

The clients resend only the writes that were refused or left unknown. A call whose writes are all refused is refused as a whole, so
that the usual rules for backing off and leaving a gateway apply.

## What it gives

A tenth of the peak's updates and almost nothing else, by `writes_per_call`; one run of 10 s each, on a busy machine.

| writes a call | cores for the nodes | of which the gateways' threads | for the generator |
|---|---|---|---|
| 1 | 3.53 | 1.0 | 1.08 |
| 50 | 2.64 | 0.3 | 0.40 |

With ten writes a call, `ci.toml` and its eight faults had no breach, with either kind of ack. `many-writes` among the
[extreme requests](../testing/extremes/README.md) passed three seeds of three; an innocent client's longest wait was 314 ms.

**Not done.** The command line has no form of it. The simulator never sees it, since it has no front door.
