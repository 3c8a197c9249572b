# Clients keep quiet while their region is closed

## The problem

In a ten-minute cut on 108 machines, west's machines were filled by its own clients. Every gateway said `unavailable`, and every library took that
for a fault of the gateway. It moved once a second, fetched a stamp after each refusal, and resent each call on its own. West refused 44,500 calls a
second. 2.5 million transactions ended as `unknown`, though gateways had said so only 16,000 times: a client that hedges or times out must assume that
its send ran. At the heal the benchmark resent them all at once, and the dedup table forgot 1.5 million.

Reading the code showed two more causes. A refusal takes a millisecond, and the hedger learned that as a transaction's usual latency, so it hedged at once.
And over HTTP the gateway itself closed the connection after every 503.

## What we built

| part | where |
|---|---|
| An error says `region_wide` if most hubs are heard, and all say that the region is closed. One hub is not enough: it may be cut off together with this gateway. | `gateway/region/view.rs` |
| Such an error never moves a client, drops its stamp or ends its connection. | each library; `front/net/listen.rs` |
| It puts a **hold** on the region. Transactions, `global` writes, and any call that was refused so, wait at the client. One is sent after each pause, unhedged. | `hold.rs`, `hold.go`, `_hold.py`, `Hold.java` |
| A held call goes to another region if it may. One that cannot be reached gets a hold of 1 s, so the same rule paces the dials. | the same |
| A region that is catching up refuses a read whose bookmark is ahead of it: after 250 ms, or at once if it is past one that was waited for in vain. | `gateway/region/readiness.rs` |
| The benchmark resends unknown outcomes within a window for each client, which starts at two. | `bench/load/resend_window.rs` |

The flag is one optional field, so released clients ignore it, and a new client treats a released gateway as it always did.

## Measurements

Nine nodes on eight cores of a crowded machine, so trust the counts and not the times. 550 clients, of which 330 are west's; west offers 600 transactions and
4,800 `regional` writes a second, and is cut off for 40 s. One run each, with no breach. Only the new build's dispatchers know the other regions, which
they cannot reach in the cut.

| | before | holds | and the two fixes below |
|---|---|---|---|
| new connections to west in the cut, a second | 427 | 0.1 | 0.2 |
| refusals in the cut, a second | 5,600 | 530 | 510 |
| reads and stamps served in the cut, a second (1,200 before it) | 5,400 | 1,140 | 1,140 |
| calls that ended as `unknown` | 1,433 | 806 | 721 |
| sends that the gateways answered so, since they were on their way | 645 | 695 | 695 |
| from the heal until west's dispatchers had verdicts | about 11 s, at home | 5.6 s | 3.0 s |
| west had caught up after | 12.8 s | 9.4 s | 9.0 s |

A cold transaction from west took 219 ms at the median while it went abroad. On 27 noisy nodes, with seven cores full, 390 clients made 200 new connections a second in a
cut before, and 17 after, which is fewer than outside the cut. That run's merge was slow with either build.

The first run with dispatchers that fail over showed two faults:

- **A dial that the cut had swallowed outlasted the heal.** Its timeout had doubled to 3.2 s. On a detour it now stops at 0.8 s. So a region that is further away than that is
  used only when the client's own is down.
- **A held call was sent with 100 ms left,** and ended as `unknown`. It now needs a second, or half of its timeout.

The parts were not measured one by one.

## Options that lost

None of these was built.

| option | why not |
|---|---|
| A new code for the refusal | Released clients take a code that they do not know for `unknown`. |
| Answer 429, which clients already wait out | They would never go to another region. |
| A probe with no effect, in the background | Blocking Python has no background, and a real call costs the gateway no more than a probe. |
| Take all of a client's reads abroad with its transactions | In a cut they would wait for a region that cannot be reached, and a client that only reads would need a way home. |
| Hold only resends | A program that loops on a refusal would send at the speed of its link, and every first send could still end as `unknown`. |
| Wait twice as long for a busy gateway's answer, in Python | Its callers would be a second slower to leave one that had died. |

## What it costs

After a long closure the pause is 2 s, so a client learns that its region has opened up to 2.5 s late, and its other waiting calls follow within 2 s more. That also spreads the heal.

The libraries have more code, and not less: nothing could go, since they must still cope with a released gateway, whose refusals have no flag.

A watch in Go, Java or Python that has moved abroad stays there until its stream breaks.
