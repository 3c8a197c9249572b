# A flood of new connections

**The problem.** Beside 2,048 callers that each opened a TLS connection for every call, [an innocent client](extreme-requests.md) at a
one-core gateway waited over a second, or was reset. It was not the kernel's queue, which holds 4,096. The gateway's one thread
was full, and took everything in order: a profile showed 325 µs for each connection, of which the key exchange was 70, the token's signature
40 and the certificate's 20. A request of just under 16 KiB added over 200 to decode. The token's limit of 1,000 connections did nothing, since
nearly all of the 2,048 were still queuing to show it.

## What was done

| step | longest wait beside small requests | beside those of nearly 16 KiB |
|---|---|---|
| before | 887 ms | 1.05 s on a quiet machine |
| handshakes on a thread of their own | 801 | 1.29 s; 1.05 |
| and requests of 4 to 16 KiB take turns, as larger ones did | 788 | 1.16 s, for a client that was connected; 1.13 |
| and the listener starts each connection's task; and a token's signature is checked once | 579 | 523 ms; 304; 266 |

Those are single runs on a crowded machine, so only the last step's gain is clear. With it, the queue is in front of the handshakes,
which are the cheapest part to wait behind, and the token's limit turns the rest away before their requests are read.

**The first step made things worse for connected clients.** A handshake that ended woke its connection from another thread. Tokio keeps such
wake-ups in one queue, and looks at it once in 31 tasks. The log's writer wakes its role through the same queue, and so waited behind thousands of
connections. Now one wake-up tells the listener, which starts the tasks itself.

## Not built

- *Resumption.* A flood need not use it, and a resumed session is not checked against the authorities of the day.
- *Another library.* It might save a fifth of the cost, for a far longer build.
- *Newest first.* Whoever arrives in the midst of a burst then waits for ever.
- *Turns for each address.* It is the next step against a flood from a few machines, and does nothing behind a proxy.

## What is weak

Handshakes are still taken in order, so a large enough flood delays new clients, though not connected ones. These nodes planned on one core but could
run their threads on several; on a machine that has just one, a new client gains only what the token's signature and the refusals save.
