# One table for "may this request have run?"

## The problem

Four libraries and the command each worked that out, and 34 bugs' titles concerned ids and resends. The copies disagreed. [The table](../docs/internals/may-it-have-run.md) is now the rule, and one test reads the page itself and tries every cell on every client.

## Options

- **Generate each library's code from the table.** The rule proper is about ten lines in each. The bugs were in the bookkeeping around it, which differs by language, so generated code would have caught none.
- **Test from outside,** through a proxy that makes up each error. This was chosen. The proxy has TLS, since no library sends a token without it. Each case ends with a refusal that asks for a long wait, which neither starts nor ends a doubt, so no cell waits for a timeout.

## What writing it down changed

| case | before | now |
|---|---|---|
| `too_old` of a position, while settling | Rust and Python said `too_old`, as if the id had been forgotten. Go and Java said unknown. | Unknown. An earlier send may still run. |
| `invalid` beside a write that succeeded | All four inferred that it was invalid in every send, unless it had an `as_of`. | Only the write's own `in_every_send` counts. |
| `forbidden`, when every send had one token | Unknown for ever. | No effect. |
| `forbidden` with `in_every_send`, of one of many writes | Go and Java would have believed it whatever the token. No gateway sends it. | As any `forbidden`. |
| a command with an `--id` of the user's own | A refusal exited with 1, which means no effect. | It exits with 4. |
| a new stamp for some of many writes | Go and Python took one of another region, behind a balancer. The call could then never end. | They wait for one of the same region, as Java did. |

The inference was a wrong guess twice over. It had an exception for marks, which each gateway judges by its own clock, and it needed a second for names that a later release reserves. Gateways flag each write anyway, so the inference was deleted.
The price is that one of many writes whose id another request has used stays unknown, as a single write does.
