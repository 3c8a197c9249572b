# Slow is not dead

Gateways that were late together were [buried in their clients' handshakes](bugs/redials-outlast-a-pause.md). An independent test tried each remedy alone, with 27 gateways on one core that were stopped once.
A has 2,500 clients and a pause of 3 s, and B has 8,000 and 5 s. A time is until 90% of the load was served again, and a share is what was served after 17 s. Each figure is one run.

| change | A | B | taken? |
|---|---|---|---|
| None. | 14% | 2% | |
| No hedge dials. | 13% | | No. |
| Handshakes have a lower priority. | 17% | | Yes, for [HTTP callers](bugs/http-overload-collapses.md). |
| A random pause before each dial. | 6 s | | No: a failover took 2.7 s. |
| A dial has 3 s. | 1 s | 3% | No: a failover took 3.8 s. |
| A ping has 3 s. | | 2% | No: it only moves the threshold. |
| Each slow dial doubles the next one's time. | 4 s | 3% | In part. |
| No handshake for a closed socket. | 2 s | 8% | Yes. |
| Begun handshakes first, and then the newest. | 1 s | 15 s | Yes. |
| The last three together. | 1 s | 4 s | |

None of those removes the cause, which is that a client gave up a working link for nothing better. So the library now keeps the silent link while it dials, as nodes do. A common pause then costs no connection and no resend, however long it is.

Doubling after each slow dial would have taken 75 s, and not 5, to find that a region of 27 paused gateways is down. Two rules keep failover as fast as it was:

- The time doubles after every third slow dial. So nothing changes for a region of three gateways, or for a client that meets three paused ones.
- In the first round, a dial that had the time of four counts as four failures. So a region is down after 200 ms for each of its gateways, as before.

With all of it, case A was served in full in the first second after the pause, in two runs of two, and made about 12,000 dials where it had made 84,500. Case B was not run again.

Those clients had one address. So that the order holds for many, it is applied among addresses too. There every fourth turn goes to the oldest, or two addresses that flood could keep a third from ever being the newest.
