# `verify` fails at once after a node is replaced

An independent test of purges and reshards found it.

## How it showed
In a cluster that was once purged, `verify` just after `node replace` said that purged values might be left on the new node, which never had any. It passed 30 s later.

## Cause
`verify` waits for a new log's mark unless some node is silent. It counted removed nodes as silent, since they are never asked.

## Fix
It counts only the nodes that are present. That costs nothing.

## Test
[`test_a_node_with_only_stores_is_clean_at_once_and_verify_waits_once_it_is_removed`](../../testing/interop/test_purged_copies.py).
