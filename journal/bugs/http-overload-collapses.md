# A burst from HTTP callers makes a secured cluster collapse

## How it showed
An independent test of overload offered nine nodes on two cores ten times their light load, from 1,560 HTTP/1.1 callers with TLS. Commits fell from 130 a second to under 20.

## Cause
The burst made the callers' pools grow. Handshakes then took half of the nodes' time, oldest first, and calls were answered after their callers had left. Each of those cost another handshake.

## Fix
The thread for clients' handshakes has a tenth of a busy core, and [spends it on callers who are still there](redials-outlast-a-pause.md). Callers who have connections are then served in time, and keep them.

These runs had the nine nodes on one core, and two fifths of that test's load, since only five cores were free. The light load commits 43 a second.

| build | runs | commits a second in the burst's worst 5 s | from 3 s after it | cores on handshakes |
|---|---|---|---|---|
| 0.4.0 | 1 | 2 | 19 | 0.46 |
| the new order, at the stores' priority, which failed | 1 | 8 | 23 | 0.22 |
| **the new order, at a niceness of 10** | 2 | **185, 191** | 43, 46 | 0.09 |

With a quarter of the core, thousands more connections opened, and their calls were read too late. A fixed share of the time was not tried, since it would slow a crowd's return to an idle gateway.
A call's timeout still starts only when it has been read.

## Test
The tests in `crates/server/src/front/net/handshakes.rs` hold the order. No test holds the priority, whose effect only a benchmark shows.

## Cost
On a busy core a handshake waits longer. A task of its length waited 2.5 ms at the median beside one busy thread, and 13 ms beside four, where it had not waited. The longest of 30 waits was 54 ms.
