# A call outlasted its timeout while a name was looked up

## How it showed

An independent test of the kinds of bug that users of other databases report gave Java a resolver that took 20 s. A write with a timeout of 5 s took 20, and never tried its other region. The blocking Python client did the same.

## Cause

Both looked the name up on the caller's thread, which nothing wakes.

## Fix

Both look it up on another thread, one for each name, and wait no longer than they would for the connection. Python keeps the addresses for 5 s, so that a slow lookup still serves the next dial; the JVM has a cache of its own. Rust, Go and Python's asyncio client already did not wait.

## Test

`test_a_call_moves_on_while_a_name_is_being_looked_up` in `testing/interop/test_dials.py`.

## Cost

A thread for each lookup, and none for an IP address. Python's blocking client has a transport of its own over `httpcore`, which it already had through `httpx`.
