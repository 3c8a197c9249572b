# When the client sends again

**The problem.** A failed machine may cost a transaction a second in all, so a gateway that has paused
must be left within a few hundred milliseconds. But honest answers can take much longer than that: a
watch waits for news, and a read waits for its bookmark. And whatever is resent must take effect once,
and be reported truthfully.

**Telling slow from stopped.** Resending any call that is unanswered after a fixed time would double the
load on a cluster that is merely slow, so we did not build it. TCP and HTTP/2 keep-alives are answered
below the gateway's thread, and would miss that being stuck. So a link that is owed an answer and has
heard nothing for 150 ms sends a ping *through the gateway's own queue*, and is closed if that goes
unanswered for 200 ms. A healthy cluster answers sooner, and is never pinged. If links keep falling
silent soon after they open, that looks like overload, and the patience doubles, up to 3.2 s. (Reads and
transactions now [move much sooner](hedged-calls.md).)

Time for a transaction to commit after its gateway fails, with a model behind real servers on loopback
(9 runs each, on a shared machine):

| | |
|---|---|
| the gateway's connections are closed | 0.2-0.3 ms |
| those of all three in the region | 0.1-0.3 ms |
| the gateway is paused | 352-356 ms |
| all three are paused | 1,154-1,158 ms |

We expected 750 ms for the last. The first silence had doubled the patience for the other two. It now
does so only if the link was under 10 s old, as it was in this measurement.

**The rules** (`client/src/resend.rs`):
- Nothing is sent until the gateway has answered a ping. The kernel accepts connections for a paused
  process, and a write sent there would be `unknown` when it could have been `refused`.
- A plain write stays in the region it first went to, even if that means waiting for the region to
  return. Only that region knows its id. Transactions and reads go anywhere.
- Once a send may have run, every later error is `unknown`. The exception is `too_old` in answer to a
  later attempt to settle it, which says that there is no point in trying again.
- `overloaded` is waited out, by its hint and with jitter, at the same gateway. `unavailable` moves on,
  but a client changes gateway at most once a second, or a cut-off region would be all reconnections.

**Who settles an id.** The cluster may forget sequences below `settled_below`. Moving it past an unknown
outcome would make that impossible to settle; never moving it would grow the cluster's memory of a client
that does not care. So the error carries the ticket, and the sequence is held until that is dropped.

**Reruns do not read again.** A rejection at C lists every overtaken attribute with its value, so the
closure's reads, corrected, are the snapshot at C. Two things would make that wrong, and each has a test:
the list says nothing of what an earlier run read and the last did not, and it is cut short when its values
are very large. In those cases the client reads again.

**Planted bugs** that the tests catch: a write resent in another region, a refusal that erases an earlier
doubt, and a rerun that trusts what its rejection did not cover. One test of the first could not fail, as
it timed out before the write would have left the region; it now waits until a transaction has left.
