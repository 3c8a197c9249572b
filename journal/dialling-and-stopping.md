# Names that hang, silent addresses, and a graceful stop

Independent reviews found all three.

## Names

A lost region's names took 10 s to fail. Each link began a lookup every 150 ms, and a timeout cannot cancel `getaddrinfo`. An east worker had 1,522 threads, its stores' jobs waited behind them,
and a node that restarted in central was not back after 45 s.

Each name now has one lookup at a time, on a thread of its own ([`dial.rs`](../crates/api/src/dial.rs)). In the same trial the worker kept 38 threads, no call failed, and the restart took 0.5 s.

- An asynchronous resolver would need no threads, but would not follow `nsswitch.conf`.
- The review advised keeping the last good address. We do not: a replaced machine is fenced by taking its name away, and the standard library does not tell a deleted name from a resolver that is down.
  So while a name cannot be looked up, its open connections go on, and no new one is made.

## Addresses

A name's addresses were tried in turn, within one timeout, so a silent first one hid the rest. Nodes, the Rust client and the commands now start the next after 100 ms, and take the first to connect.
The Python client, PostgreSQL and S3 dial through their own libraries, and were not examined.

## Stopping

A stopping gateway took calls until it exited. All 20 of the review's callers lost their connections, in transactions that had all committed. Now none does ([`stop.rs`](../crates/server/src/node/stop.rs)).

- Closing idle connections at once, as hyper's graceful shutdown does, races with a caller's next request. So a connection is closed only by an answer, with `Connection: close` or GOAWAY.
- New calls are refused where the front end hands them to the gateway, which covers HTTP, gRPC and sessions alike.
- `--stop-delay` is zero by default. Only a balancer needs it, and a useful value would pass the 10 s that container runtimes allow for a stop.
