# A client goes round a stalled gateway

**The problem.** A crowded host stops a machine for 10 to 50 ms at a time, and a transaction needs its gateway three
times: to read, to be sent, and to hear its verdict. The client [left a gateway](client-resends.md) only after 350 ms
of silence, so it sat out every such stall, and stayed with a gateway that stalled again and again.

**Options.** Only the last was built, so the others have reasons and no numbers.
- *Send every overdue call to a second gateway.* That needs a second connection for each of 39,000 clients. And most
  overdue calls are late behind the gateway (a stalled leader, a turn on a hot field), where a copy only adds load.
- *Shorten the link's own two timeouts.* Closing a link resends all its plain writes and watches too. A client that
  itself ran late would leave a healthy gateway, perhaps for a worse one, and one with a single gateway would turn to another region.
- **Ping, then dial a second gateway, and go on with whichever speaks first** (`client/src/hedge.rs`). A wrong guess costs one
  connection that is never used. Nothing is closed: plain writes and watches finish where they are.

**When a call is overdue.** A dispatcher makes about four transactions a second, and one in twenty waits for a hot field, perhaps
for seconds. So it has too few samples for a 95th percentile, and TCP's mean and deviation would follow the outliers. It
keeps the last eight round trips of each kind of call, and allows the upper quartile, plus the interquartile range, plus 2 ms.

**The budget.** A client may dial three times, and once more for every fifty calls answered. A call is hedged once, and
a heavy one never. A preferred gateway is returned to after 3 s, and after twice as long each time that it stalls again within 3 s.

**Measured,** with real sockets and a clock that the test moves (`client/tests/hedge.rs`):

| | before | now |
|---|---|---|
| a transaction whose gateway pauses | 352 ms | under 20 |
| the slowest of 1,080 transactions, with one gateway of three frozen for 100 ms in every 300 | 99 ms at least | under 20 |
| pings, once a client has made four transactions that each take 60 ms | none | none |

**What it costs.** In one run of `peak.toml` at scale 0.02, on nine nodes and a crowded machine, the first 20,000 calls that
could be hedged, from clients with no history, led to 3,892 pings and 91 dials. The next 60,000 led to 1,195 pings, 57 dials and 19 moves.

**That was too eager.** At first a ping was allowed only its own usual time, and twenty calls earned a dial. In the first second of a load, 2,113 and 3,747 of
5,850 new clients dialled, in two runs. At the whole peak on 33 busy VMs, the gateways spent 0.9 cores on TLS handshakes for as long as the load lasted, and
the clients that had moved sent their calls across the network. With hedging off, the nodes took 66 cores and not 70, and the generators kept up. So a stall
is now sat out for as long as three reads may take, and for at least 10 ms, so a busy cluster is hedged less. Going by the link's own dial was tried: it halved
the handshakes, but a client that had dialled during a stall was slow to leave the next.

**Not done.** The Python client speaks HTTP, which has no ping through the gateway's queue, and does not hedge.
