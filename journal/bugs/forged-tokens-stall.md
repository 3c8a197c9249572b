# A burst with no good token stopped a node for seconds

## How it showed

One burst of 8 MB on 600 connections made another client's read wait for 12 s with a forged token, and for 3.6 s with none. A token far past its `--calls-per-s`
made it wait for 5 s (`rate-limited-token-stalls`).

## Cause

The runtime runs every ready connection before it comes back to the roles, and each could take hundreds of requests. A forged token's signature was checked again for every
request, and a connection could go on failing for 10 s.

## Fix

- Reads are paced for each holder (`front/pacing.rs`). Its connections read for 4 ms, and then wait in order until the thread's other tasks have run. Connections with no good
  token count as one holder. This bounds any flood, whatever it is made of: refused calls, valid ones, or HTTP/2's own frames.
- A connection is asked to close once it has sent 64 KiB, or about 20 requests, without a good token, and is no longer read after 112 KiB.
  With only the second limit, a health probe that kept its connection could get a 429 for its last request.
- Bad signatures are cached as good ones are. After a change of secrets, a token is confirmed by the name of its key, with no new check of its signature.

In a cluster without tokens all callers count as one holder, so the roles still get their turn.

## Test

- `crates/server/tests/auth/floods.rs`: `a_call_overtakes_another_holders_flood`, `a_connection_that_shows_no_good_token_gets_few_answers`, `a_connection_that_shows_no_good_token_is_not_read_for_long`, `a_probe_that_keeps_its_connection_is_never_refused`

## Cost

Each read takes a lock or two and the time, and a connection yields after every 16 KiB. In one pair of 15 s runs of `peak.toml` at scale 0.05, on five cores and without TLS, the nodes used
3.54 cores with pacing and 3.57 without, and acked the same load; that is within the noise. A new connection whose token is bad, and which sends more than about 35 calls at once, sees the rest fail as a closed connection.
