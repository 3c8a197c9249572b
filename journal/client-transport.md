# What carries a client's calls

**The problem.** Peak is about 400,000 calls a second from 39,000 connections, so most connections
have one small call at a time and nothing to batch. Each microsecond that a gateway spends on a call
is 0.4 of a core. Figures from one busy connection do not describe this.

**Measured** with a load program that has since been removed: 10,000 connections on loopback, 50,000
six-attribute writes a second, each answered after 40 ms by a thread that does nothing else. CPU is
microseconds a call, user + system; memory is resident, without the kernel's socket buffers. The
machine was shared and heavily overloaded, so ranges are over runs (5 for the two sessions, 2 for
plain TCP, 1 for the others).

| | gateway CPU | client CPU | gateway KiB a connection | client KiB |
|---|---|---|---|---|
| a unary gRPC call each | 40 + 14 | 45 + 21 | 44 | 84 |
| HTTP/1.1 and JSON | 22 + 16 | | 23 | |
| a session as a gRPC stream | 18-21 + 12-14 | 19-24 + 10-13 | 43 | 42 |
| **the same session on an upgraded connection** | 6-9 + 10-14 | 12-16 + 9-12 | 3 | 5 |
| as many bytes on plain TCP, not parsed | 3 + 13 | 3 + 11-12 | 2 | 2 |

**What we guessed wrong.** We expected a gRPC stream to be close to the floor, and built the client on
one, driving HTTP/2 from a single task ("Test the client, and measure its session over HTTP/2",
8c37ecc). Its profile was flat, with no function above 2.5% and most of them in the HTTP/2 layers. We
read that as cache misses: each call passes two tasks and touches 43 KiB of state that has gone cold.
With 400 callers on each of 16 connections, at 85,000 to 90,000 calls a second, the two sessions cost
the gateway the same (4.5 + 1.1 and 4.1 + 1.9), which fits.

**Chosen.** One session, in `front/src/session.rs`, with two ways in. Generated clients use the gRPC
stream. The Rust client sends the same protobuf messages, framed the same way, after an HTTP/1.1
upgrade on the same port ("Carry the Rust client's session on an upgraded connection, without
HTTP/2", 8271a59). That saves about 40% of the gateway's cost for a call, and 1.5 GB at 39,000
connections. Neither side keeps a buffer between messages. What is left is mostly the kernel's, and
only fewer packets would reduce it.

The upgraded session later [left protobuf too](cost-of-a-call.md), and then [came back to it](#back-to-protobuf).

**The cost.** A proxy between the Rust client and a gateway must pass upgrades, as for WebSockets.

**At 150,000 calls a second** the cost of a call was the same (gateway 5-8 + 10-13). Of five runs, one
held the rate; the others reached 60,000 to 110,000, while the machine's load average was near 90 on 32
cores. Plain TCP reached 122,000 in its one run. That needs repeating on a quiet machine.

**Nothing waits for a batch.** Each side sends whatever is ready when its task runs.

**Bounds.** A session has 1,024 unanswered calls; then it is not read. It holds 16 MiB of unsent answers;
then further queries are refused, though answers to writes never are. All calls on a gateway share
256 MiB. A message over 8 KiB has its fields counted before it is decoded, since two bytes of protobuf
can spell an empty request that takes hundreds in memory.

**Watches pull.** A subscriber's whole state is its filter and position, so it holds one page however
slowly it reads, and any gateway can serve its next step. One that is keeping up asks every 20 ms,
which is also the most that this adds to an event's delay.

## Back to protobuf

Frames in the model's own encoding (postcard) tied every client to its gateway's release: any change to a call's type changed the bytes.
They carry the public protobuf messages again, and a test sends every one with unknown fields at every level.

**Counted** under cachegrind, as thousands of instructions to decode a request and encode its answer (gateway), and the reverse (client), with
each side's allocations. Calls have the sizes of `peak.toml`.

| gateway / client | postcard | generated structs | **direct** |
|---|---|---|---|
| a write of six attributes | 3.3 / 1.7 | 15.3 / 11.6 | 10.3 / 5.6 |
| a get of twelve | 2.6 / 7.4 | 27.3 / 26.0 | 14.2 / 18.6 |
| a transaction's read | 4.9 / 4.8 | 17.8 / 16.1 | 10.5 / 10.3 |
| its commit | 9.7 / 4.2 | 21.2 / 15.1 | 15.7 / 6.3 |
| one entry of a watch | 1.1 / 1.8 | 3.5 / 11.7 | 3.0 / 7.8 |

*Generated structs* is the conversions that gRPC had until this change, called from the frames; they allocate for every name and value.
*Direct* writes and reads the model's types as protobuf with no structs between (`api/src/proto`), and allocates no more than postcard did, but for the bookmark's text.
That text was made cheaper at the same time, which accounts for about a thousand instructions of the difference between those two columns.

**Chosen:** direct, for gRPC as well, so that there is one codec. It replaces the conversions, a special encoder for watches, and two separate guards against
requests that unpack into too much. Its field numbers are written by hand, so a test compares every message with a library that knows only `proto/`.

**The price** is real: at peak's mix, about 3.9 billion more instructions a second in the gateways, where the generated structs would add 7. We estimate that at one
core of the 76 that carry peak. We had guessed that a direct codec would match postcard. It does not, because a write's changes and an entity's cells no longer cross
as the packed bytes that they are, and each short string is checked for UTF-8 by itself.

**In a profile** of `peak.toml` at scale 0.03 (two runs of 20 s on a busy machine), the whole codec and all checks of UTF-8 on the gateways' threads took 4.8 and 5.4% of
those threads, and 1.2 and 1.3% of the nodes. They took 6% of the load threads. Postcard's own share was not profiled, so these bound the price from above, but for copies and allocations.
The cells of an entity had by then ceased to be packed, which the table does not reflect.
