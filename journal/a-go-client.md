# A Go client, and one suite for every client

**The problem.** An independent review tried Meridian from Go, Java and TypeScript. Go stubs did not generate. With stubs alone, each team would write its own resends,
stamps and reruns, which is where the two existing clients had their worst bugs. Those two shared no test.

## The transport

| option | for | against |
|---|---|---|
| HTTP and JSON (chosen) | no dependency; passes any proxy; follows the Python client step by step | a connection for each call in progress, and more CPU for a call |
| gRPC | one connection | pins gRPC and protobuf in every application, and generated code in the repository |
| the Rust client's sessions | the [cheapest](client-transport.md) | needs a protobuf codec |

Only the first was built, and nothing was timed. A program that needs more writes than it gives should use `WriteMany`.

It differs from the Python client in three ways. A write, a transaction and each of many writes are all *parts* of one call, so one loop resends them all. A slow gateway is probed beside the
call, which stays in flight. And a lookup of own writes just blocks for what it needs, so there is no queue of steps.

Go's JSON encoder writes 1.0 as `1`, and replaces text that is not UTF-8. Both would store something other than what was given, so every body is walked first.

## The shared suite

Scenarios could have been data that each language interprets, but then the proxy and the checks would be written three times. Instead each client has a
[driver](../testing/interop/drivers/README.md), and the scenarios are written once. The proxy reads both HTTP and sessions, and shows a scenario the same kinds of call from either.
It found no fault in the older clients.

## Standard tools

- **Watches on one connection.** Raising the limit of 256 streams would only have moved the point at which a write hangs. So watches have a lower limit of their own, and are refused past it.
- **Deadlines** only shorten `timeout_ms`. Letting one lengthen the default would have made existing programs with generous deadlines slow to leave a cut-off region.
- **Too large a message** is `INVALID_ARGUMENT`. Other servers say `RESOURCE_EXHAUSTED`, but here that means "try again later".
- **`EventSource` and tokens.** A token in the query would end up in proxies' logs, so there is none. A site's own proxy adds the header.
- **OpenAPI's `default`** makes `openapi-typescript` require the field, so defaults are given in words.
