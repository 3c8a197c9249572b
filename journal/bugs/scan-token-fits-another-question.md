# A scan takes the page token of another time, prefix or cluster

## How it showed
Independent tests of the stores, the clients and backups each mixed up tokens. A scan gave the state of the wrong time, began in the middle of its prefix, or went on in a restored cluster.

## Cause
The token had only a position and a key. A request's `at_time` was replaced by that position, and so never checked.

## Fix
The token also has the prefix's length, the first page's time, and a bookmark that names only the cluster, the log and its branch. That bookmark goes with the call, so the gateway's own checks refuse another log. HTTP, the Rust client and `meridian scan` share the code. gRPC has no such token.

Gateways of 0.2.0 cannot read the new token, so it is given once the cluster writes edition 2. An older token still works. With an `at_time` it is answered at that time, but its prefix and cluster cannot be checked. Nor can those of the token in a watch's snapshot.

## Test
`testing/interop/test_search.py`, `test_a_scans_token_fits_only_its_own_prefix_time_and_cluster`.

## Cost
`page-token` 8, which is about 60 characters longer.
