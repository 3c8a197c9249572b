# A forgotten batch under two prefixes could not be looked for

## How it showed
An independent test of the clients and connectors wrote a batch under `shipment/` and `truck/`, with a token for those two. Once its ids were forgotten, `find_in_stream` was `forbidden`.

## Cause
All three clients watched the prefix that the keys share, which is wider than the token.

## Fix
When a watch is forbidden, its keys are split where they first differ, and each part is watched. That ends at single entities. A watch for each entity from the start would take a thousand for one batch.

## Test
`test_a_forgotten_batch_is_found_by_a_token_with_two_prefixes`, in `testing/interop/test_settling.py`. Go's is in `clients/go/watch_test.go`, and Rust's in `crates/cli/tests/secured/rights.rs`. The shared scenarios have no tokens.

## Cost
The stream is read once for each prefix.
