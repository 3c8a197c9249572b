# One query held the only slot for long queries

## How it showed

[An earlier entry](../query-budgets.md) listed it as weak, and an independent review held it against promise 23. In the gateway's and the store's test harnesses, while one
token's query ran with no limit, another token's was never started. Such a query may run for two minutes.

## Cause

The largest budget had one slot at each gateway, and one thread at each store. Tokens took turns only between queries.

## Fix

It has two of each, and a token's holder may use only one. A query names its holder to the store, so that one holder cannot take both threads through two gateways.
The next budget down ends within about a quarter of a second, and tokens already took turns there.

That left two holders able to keep a third waiting, and more slots would only raise that number. A query cannot be suspended, so now the younger of the two is stopped, to start again later
(`protocol/preemption.rs`), at the gateway and at the store alike. A holder stops another's query at once the first time. After that it lets one run for about 0.6 s, or for twice as long as
its own has run in vain in the last two minutes. So its wait follows its own queries' length, and not the others'.

That caused another bug. Short queries never grow more patient, so a stream of them stopped a query of 2 s for as long as an endless one stayed the older. Now a holder is *starving* once it has run in vain
for four times its longest run, and the older is then stopped in its place. That one starves in turn only after four times as long, so the turns grow until any query fits. No short query waits longer than before.
And at the gateway, a holder that went first also moved the round robin on, so the holder after it had every free slot. It no longer does.

An independent review found that the turns grew only if both long queries did not end. A stream of queries of 2 s starves again every few seconds, and each ends as soon as it is the older, so its holder learns no patience.
A query of 10 s was stopped every 5 s until it timed out, where before it was never stopped. Now the older is also left to run for its own holder's patience, which is twice its last run. It then ends after 16 s, and one of 30 s after 71.

A second review found that an endless query's turns then doubled without limit, and its holder's next query inherited them. After two minutes or so, another token's queries of 2 s took 100 s in place of 7, and those of 10 s could all time out.
Now a holder that has been stopped after more than 30 s is given no such turns, since the next would hardly fit in its timeout. Those queries then take 7 s and 15 s again.

## Not fixed yet

Clients of one token, or with none, still wait for each other.

Beside an endless query and a stream of short ones, a query of 10 s ends after 15 s. But one of 30 s that came second times out: its first turn is too short, and its next too late. So does one of over 90 s that came first,
which used to end. With a shorter timeout the limits are lower. In an endless query's first two minutes, a long one can wait for up to a minute. And a holder that has been stopped after more than 30 s is again stopped every few seconds by a stream of middling queries, until it has left off for two minutes. Nothing tells a long query from an endless one, so this needs queries that can be suspended.

## Test

`crates/roles/tests/gateway/budgets.rs`: `one_tokens_endless_queries_stop_no_other_tokens`, `two_tokens_endless_queries_stop_no_third_tokens` and `a_query_waits_in_proportion_to_its_own_length_however_many_tokens_run_endless_ones`.
`crates/stores/tests/replica/main.rs`: `one_tokens_endless_queries_leave_a_thread_for_another_tokens` and `two_tokens_endless_queries_make_way_for_a_third_tokens_and_are_answered_later`.
In the first file, `a_long_query_ends_beside_an_endless_one_and_a_stream_of_short_ones` and the next three. `and_one_that_needs_a_quarter_of_its_timeout` is expected to fail.

## Cost

A gateway sets aside 17 MiB more, and a store may run one more thread at low priority. Each query has one more field, in `peer` 6. While three or more tokens want such queries, the work of those that are stopped is wasted.
The older can now be among them: in that company, one of 30 s ends after 59 s.
