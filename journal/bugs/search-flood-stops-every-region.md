# search-flood-stops-every-region

## How it showed
Ordinary searches that were sent to one region filled the index's queues in all three, and everybody's searches there waited for over 3 s.

## Cause
The same as in [commits-collapse](commits-collapse.md). Each search that was late was sent on to the other regions' copies, and a store has one queue for all gateways and tokens.

## Fix
A gateway has at most 64 light searches at an index shard. So they are not late, and are not sent on. The rest wait at the gateway, where tokens take turns.

## Test
`crates/roles/tests/gateway/overload.rs`, `a_flood_of_searches_fills_no_other_regions_queue_and_lets_another_tokens_pass`.

## Cost
One gateway gets at most 64 answers from one index or archive shard in each round trip. A flooded region no longer borrows the others' capacity.
