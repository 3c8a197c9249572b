# one-token-fills-the-gateway

## How it showed
One token, well within its quota of calls, read a small and a large entity together 8,000 times over. Another token's reads and writes at that gateway were refused for many seconds.

## Cause
What a read has fetched from one shard while it waits for another is charged to the gateway role's memory. That had one limit for all, and no share for each holder.

## Fix
The role counts each holder's bytes, and stops it at half (`Gateway::take_memory`), as the front end does with its own.

## Test
`crates/roles/tests/gateway/memory.rs`, `what_one_holders_calls_have_fetched_leaves_room_for_anothers`.

## Cost
A gateway that serves a single token uses only half of that memory.
