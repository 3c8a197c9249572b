# One query held the only slot for long queries

## How it showed

[An earlier entry](query-budgets.md) listed it as weak, and an independent review held it against promise 23. In the gateway's and the store's test harnesses, while one
token's query ran with no limit, another token's was never started. Such a query may run for two minutes.

## Cause

The largest budget had one slot at each gateway, and one thread at each store. Tokens took turns only between queries.

## Fix

It has two of each, and a token's holder may use only one. A query names its holder to the store, so that one holder cannot take both threads through two gateways.
The next budget down ends within about a quarter of a second, and tokens already took turns there.

## Not fixed yet

Two holders together can still keep a third's longest queries waiting, and clients of one token, or with none, wait for each other. More slots would only raise that number.
A query would have to give up its slot between pages, and the stores cannot yet resume one.

## Test

`crates/roles/tests/gateway/budgets.rs`, `one_tokens_endless_queries_stop_no_other_tokens`; and `crates/stores/tests/replica/main.rs`,
`one_tokens_endless_queries_leave_a_thread_for_another_tokens`. In the first file, `two_tokens_endless_queries_stop_no_third_tokens` is expected to fail.

## Cost

A gateway sets aside 17 MiB more, and a store may run one more thread at low priority. Each query has one more field, in `peer` 6.
