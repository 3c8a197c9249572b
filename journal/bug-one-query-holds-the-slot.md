# One query held the only slot for long queries

## How it showed

[An earlier entry](query-budgets.md) listed it as weak, and an independent review held it against promise 23. In the gateway's and the store's test harnesses, while one
token's query ran with no limit, another token's was never started. Such a query may run for two minutes.

## Cause

The largest budget had one slot at each gateway, and one thread at each store. Tokens took turns only between queries.

## Fix

It has two of each, and a token's holder may use only one. A query names its holder to the store, so that one holder cannot take both threads through two gateways.
The next budget down ends within about a quarter of a second, and tokens already took turns there.

That left two holders able to keep a third waiting, and more slots would only raise that number. A query cannot be suspended, so now the younger of the two is stopped, to start again later
(`protocol/preemption.rs`), at the gateway and at the store alike. A holder stops another's query at once the first time. After that it lets one run for about 0.6 s, or for twice as long as
its own has run in vain in the last two minutes. So its wait follows its own queries' length, and not the others'. The older query is never stopped.

## Not fixed yet

Clients of one token, or with none, still wait for each other.

A query of over 0.6 s can be stopped again and again by other tokens' short ones, until it is the older. Beside one that runs for minutes it may time out, where before this fix it would have kept the short ones waiting.
Nothing tells it from an endless one, and those must not stop others for a second. So it needs queries that can be suspended.

## Test

`crates/roles/tests/gateway/budgets.rs`: `one_tokens_endless_queries_stop_no_other_tokens`, `two_tokens_endless_queries_stop_no_third_tokens` and `a_query_waits_in_proportion_to_its_own_length_however_many_tokens_run_endless_ones`.
`crates/stores/tests/replica/main.rs`: `one_tokens_endless_queries_leave_a_thread_for_another_tokens` and `two_tokens_endless_queries_make_way_for_a_third_tokens_and_are_answered_later`.
In the first file, `a_long_query_ends_beside_an_endless_one_and_a_stream_of_short_ones` is expected to fail.

## Cost

A gateway sets aside 17 MiB more, and a store may run one more thread at low priority. Each query has one more field, in `peer` 6. While three or more tokens want such queries, the work of those that are stopped is wasted.
