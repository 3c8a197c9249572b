# The Java client: blocking HTTP on the caller's thread

## The problem

A Java service took 109 lines of stamps, ids, resends and watches, and still had no TLS, discovery or paging. The Go client's rules could be carried over. The open choice was the transport, which must:

1. send `Connection` and `Keep-Alive`, or else every refusal may have come through a proxy, and leaves the outcome unknown;
2. never repeat a request by itself, and say whether any byte may have left;
3. give up at an interrupt, and leak no socket when it does;
4. not write to a pooled connection whose gateway has died. That puts a plain write in doubt, and holds it to a region that may be gone.

## The options

Each made 10,000 reads of one entity from a bare node, in turn, five times in one JVM. The figure is the whole process's processor time for a call, in the last three rounds.

| transport | µs | jars | against it |
|---|---|---|---|
| the JDK's `HttpClient` | 190 to 258 | 0 | It refuses the header `Connection` (tried), unless a property is set for the whole JVM. In Java 17 it cannot be closed. |
| OkHttp 4.12 | 109 to 121 | 8, with Kotlin's | It is the slowest of the rest. |
| Apache HttpClient 5.6, minimal | 42 to 53 | 4 | Points 2 to 4 need hooks in its sockets and its pool. |
| **Apache HttpCore 5.4** | 35 to 45 | 1 | The pool is ours, in about 200 lines. |
| gRPC | not measured | many | The shared scenarios' faulty proxy does not speak it. Giving up on a call over HTTP/2 does not close a silent connection. |

HttpCore parses HTTP, and does nothing else. Each socket belongs to a `SocketChannel`, so an interrupt closes it and wakes the caller, and one read that does not block tells whether an idle connection has died.
One timer ends calls at their deadlines. Calls that wait for one gateway share their probes, so 256 stalled calls need one more thread, and not 256.
JSON goes through `jackson-core` alone, which keeps integers exact and 1.0 a float.

What it costs: a call holds a thread, there is no forward proxy, and looking up a name is not bounded by the call's timeout.

## Each call beside Go's

`time_drivers.py meridian go java`, against the release 0.3.0 server as one node on the same machine. The machine's 32 cores had a load of about 70, so trust the processor times more than the waits.
Each cell is the median wait in ms, and in brackets the least and the most of three alternating rounds' processor time for a call, after six seconds of warming up.
That time is from the process's own clock, so it includes the compiler, the collector and the driver's decoding of its order. The table is from before the change to the timer below.

| ms | Go | Java |
|---|---|---|
| write, attributes: 1 | 4.38 (0.5 to 0.705) | 4.32 (0.978 to 1.06) |
| writes, entities: 1 | 3.96 (0.65 to 0.663) | 4.01 (0.799 to 1.4) |
| read, entities: 1 | 1.09 (0.431 to 0.465) | 1.08 (0.197 to 1.13) |
| transact, a read, then writes: 1 | 3.79 (0.944 to 1.14) | 3.75 (0.776 to 0.996) |
| write, attributes: 1,000 | 6.32 (5.4 to 5.96) | 5.21 (1.22 to 2.78) |
| writes, entities: 1,000 | 51.2 (53.9 to 57.9) | 26 (8.01 to 9.1) |
| read, entities: 1,000 | 42.7 (33.2 to 36.5) | 16.2 (4.48 to 5.89) |
| transact, a read, then writes: 1,000 | 13.8 (13.4 to 14.2) | 5.34 (1.59 to 4.25) |
| search, hits: 10 | 1.03 (0.308 to 0.509) | 1.08 (0.158 to 0.21) |
| scan, entities: 10 | 1.1 (0.678 to 0.89) | 1.09 (0.12 to 0.166) |
| history, changes: 10 | 1.28 (0.732 to 1.02) | 1.12 (0.16 to 0.513) |
| watch, past entries: 10 | 12.2 (1.12 to 1.19) | 11.5 (0.711 to 0.966) |
| search, hits: 10,000 | 13.4 (11.5 to 12.7) | 4.71 (1.37 to 1.77) |
| scan, entities: 10,000 | 420 (321 to 411) | 133 (39.8 to 70.8) |
| history, changes: 10,000 | 223 (157 to 178) | 88.2 (25.8 to 30.4) |
| watch, past entries: 10,000 | 257 (229 to 264) | 89.5 (43 to 65.1) |

**The worst gap was the small write,** at about 1.0 ms of processor time against Go's 0.6. The guess was the timer, and that was only a small part. Each thread's time was read from `/proc`, over three rounds of 1,000 writes, after 30,000 calls of warming up:

| µs for a write | the caller's thread | the timer's | the whole process |
|---|---|---|---|
| Go | | | 604 to 668 |
| Java, before | 240 to 272 | 24 to 39 | 275 to 319 |
| Java, after | 242 to 260 | 1.3 to 1.7 | 250 to 309, of which the compiler took up to 49 |

So most of the gap goes once the JVM has compiled the path, for which six seconds of writes are too few. The rest was that each call's check was the earliest in the timer's queue, and so woke its thread.
The sweep of idle connections now runs every half second, so it is always earlier, and a prompt call wakes no other thread.

One gap remains: a new JVM's first write takes 110 to 160 ms, against Go's 3 to 10.

## Where it differs from the Go client

- A request is put in doubt *before* each send, and taken out on evidence. Any exception in between therefore ends as `UnknownOutcomeException`.
- An outcome that this release does not know is sent again under the same id. It is never taken for a conflict, which would run the function again.
- `null` is refused as a value, since in Java it is usually an accident. `unset` removes an attribute.
- `transact` has no form for a function that returns nothing. A lambda that starts a future would fit that form, and the client could not see the future.
- Each event has a `Cursor`, with its bookmark and a snapshot's page, so that a follower can resume in another process, even inside a snapshot.

## What the tests catch

Eight faults were planted, one at a time, and each failed a test: no check of an idle connection; no doubt before a send; an unexpected exception let through; sockets left open; a returned future accepted; a lone surrogate accepted;
a caught failure of a write forgotten; and a new id for each resend, which the race of three regions caught as a slot that nobody had been told they won.
The test of TLS found a real fault: once a gateway counted as down, its failed probe hid the certificate's error behind "is not answering".

The gRPC example in `clients/examples/java` stays, since it is the test that stubs can be generated for Java.
