# Python gave up every send that took a second

## How it showed

An independent test of the client libraries saw a transaction that only waited for its bookmark end as `Unknown`, where Rust was refused.

## Cause

The HTTP library's read timeout was the only way to notice a silent gateway, and it closes the connection. So a slow call left doubt, was sent twice, and cost a handshake just when its gateway was busy.

## Fix

The send stays open while a probe checks the gateway, as in Go and Java. The blocking client probes between two reads of the socket, and the asyncio client from a task that it starts after a second.

## Test

`test_python_keeps_a_send_whose_gateway_is_slow_but_running` in `testing/interop/test_dials.py`.

## Cost

One timer for each call of the asyncio client.
