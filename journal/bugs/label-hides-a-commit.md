# `find_in_stream` denies a commit whose label begins with its holder

## How it showed
An independent test of the clients and connectors gave the holder `dispatch` a client with the label `dispatch:7`. Once an id was forgotten, Python and Go said that a committed `add` had never run.

## Cause
The gateway takes the holder off its own ids in the stream. The libraries took it off again.

## Fix
They match the name as it comes, or with the holder before it. Rust did not strip it.

## Test
`test_a_label_that_begins_with_its_holder_is_found_in_the_stream` in `testing/interop/test_resends.py`, and its twin in `clients/go/client_test.go`.

## Cost
None.
