# Errors quoted megabytes of a request

## How it showed

A read of one 8 MB key got an error of 56 MB. Forty of those, left unread, took a node to 2.2 GB.

## Cause

`{:.80?}` does not shorten a string, and keys and names were quoted before their lengths were checked. Errors were charged to no budget.

## Fix

Keys and names, and a peer's name in the log, are cut before they are quoted. `Error::new` cuts every message at 512 bytes.

Short errors could pile up too: a thousand gRPC sessions that left theirs unread took 569 MiB. A session's acks and errors are now charged for, 8 KiB at a time, and so are
requests that wait for room. With no memory for those answers, the session is not read from until it has taken them.

## Test

- `crates/server/tests/auth/floods.rs`: `an_error_quotes_only_the_start_of_a_key`
- `crates/server/tests/http.rs`: `an_error_is_short_whatever_it_quotes`
- `crates/server/tests/memory.rs`: `unread_errors_in_grpc_sessions_are_bounded`

## Cost

An error shows the first 64 bytes of a key.
