# The Python client's connections

## The problem

Three faults came from one shared `httpx` client:

- **A call failed, and had committed.** The pool belonged to the process, but its sockets belonged to an event loop. With `asyncio.run` for each job,
  every second call sent its request on a socket of the previous loop and then raised a bare `RuntimeError`. Ten adds gave five results and a count of 9.
- **Cancelled calls leaked sockets.** httpcore 1.0.9 keeps a connection that is cancelled in the wrong state: it is neither idle nor closed, so it is never used or dropped.
  Eight tasks reached the limit of 1,024 files after about 11,000 cancels.
- **Concurrency slowed every call.** The pool scans all its connections, for each idle connection, whenever a request starts or ends.

## The options

Each made the same small read of one node, with Python 3.11. The machine was busy, so the counts of Python function calls (from `cProfile`) decide, and the times only agree with them.

| transport | function calls for a request, with 8 callers | with 64 | processor time with 64 | sockets after 3,000 cancels | new packages |
|---|---|---|---|---|---|
| one shared `httpx.AsyncClient` | 4,104 | 10,671 | 2.6 ms | 385 | |
| **an `httpx` client lent to each call** | 3,575 | 3,589 | 1.1 ms | 3 | none |
| a bare `httpx` transport lent to each call | 3,117 | 3,131 | 1.3 ms | 7 | none |
| `aiohttp` 3.14 | 321 | 320 | 0.14 ms | 6 | 8, of which 5 are compiled |

Lending ends both the leak and the growth, and serves the blocking client too, whose pool makes the same scan. A call that fails or is cancelled closes what it borrowed,
so nothing depends on the state in which httpcore leaves it. The bare transport saves an eighth, but needs requests and timeouts built by hand.

`aiohttp` is eleven times cheaper, and was not chosen. It has no blocking client, so the library would have two HTTP stacks, and would have to know for each which
errors prove that nothing was sent. That is the judgement on which "no effect" rests. Every user of the blocking client would install it too.
If a service ever needs more than about 900 calls a second from one Python process, that is the next step, and only `AsyncConnections` and the loop of `watch` would change.

## Event loops

There is now a pool for each event loop. A loop has no hook for its end, but `asyncio.run` closes the async generators that are still open, so each pool holds one whose
`finally` closes its sockets. Leaving them to the collector would not do: they are in reference cycles, and a large heap is seldom collected in full.

## Other exceptions

The first idea was to treat any exception of the transport as a lost answer, and resend. That would also swallow what a signal handler raises, such as a task queue's time limit.
So an exception that is not one of the transport's own errors ends the call at once: as `Unknown`, with the exception as its cause, if the request has ever been sent, and unchanged if it has not.
That also covers an answer that cannot be parsed.

Go and Rust do not have this fault. Go treats every error after it has a connection as a send that may have run. Rust closes a link whose runtime has gone, and dials again.
