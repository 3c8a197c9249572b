# Crowded gateways, and why they collapsed

**The problem.** On 99 real machines at the peak, with no fault, about 90% of the updates were acked. The ordinary gateways took from 0 to 23,000 writes a second where the mean was 12,000, and stayed so for minutes.
One that passed about 18,000 fell to 9,000 or 11,000, and refused calls for `index_apply`, `stripes` and `kv_reads`, while those stores had time to spare.

## Clients moved one way only

A client hedges away from a gateway that stalls, and [leaves one that is named as slow](slow-machines.md). It lands at random, and nothing brought it back. Worse, a busy gateway [tells its clients](shedding-at-the-client.md) not to ping it or leave it.
That is right when every gateway is busy, and is a trap when one is.

Hubs already compared the gateways' busy time, to see whether a slow one's clients had anywhere to go. Now they also tell a gateway that it is *crowded*: over 60% busy, and 15 points above the others' mean.
A round in which its calls queue counts as fully busy, since a thread whose host steals time never looks full. A crowded gateway refuses each library's connection once, at a moment spread over 20 s, and the libraries move on as they always have.

| option | why not |
|---|---|
| Clients compare gateways themselves | It needs a second connection and a new rule in four libraries, and released clients would never move. |
| Clients reconnect now and then | It costs a handshake and a slow call for each client for ever, and moves them onto stalling machines too. |
| Refuse every connection, as a slow machine does | The whole crowd would land on the others within two seconds. |
| Move callers that use no library | They often have one address, so they would get an error and nothing else. |

Those were settled by argument. [The simulator's story](../testing/sim/src/progress/slow_machines.rs) starts 96 clients at one of three gateways, each of which can take about sixty.

| crowded from; margin | all would be gone in | result |
|---|---|---|
| no rule: the first four seconds | | the transactions' p99 is 210 ms |
| 80%; 10 points | 10 s | 61 ms. There were 108 moves, and none after 20 s. |
| 60%; 15 | 10 s | It did not settle: 146 moves in 20 s, and 9 in the next four. |
| 60%; 15 | 20 s | 96 moves in 20 s, and 17 in the next four. |
| **the same, with each client's own order of gateways** | 20 s | It settles, with the p99 under two thirds of what it was. |

The lower threshold came from a second real run, where reads waited 17 ms at a gateway whose thread ran for 38% of the time, and 35 to 50 ms at 42%.
At first all of the story's clients went to the same next gateway, which then had to pass half of them on. The libraries shuffle their lists, so the story was changed, after it had failed. The row with 10 s was not run again that way.
When all three gateways are crowded, nobody moves.

## The queue was where nothing measured it

| one gateway, for 30 s | turns a second | mean turn | inbox | reads wait |
|---|---|---|---|---|
| at 18,400 writes a second | 309 | 2 ms | 1,049 | 64 ms |
| collapsed, at the peak | 58 | 14 ms | **14,503** | 1,460 ms |
| collapsed, at twice the peak | 8 | **100 ms** | 1,350 | 1,257 ms |

A busy gateway lends its sessions to helper threads. Those read as fast as they could, so the first gate, on bytes read, was open just when it was needed. The excess stood in the gateway's inbox, which each turn takes whole.
No connection waited to be read, so the shedder saw no queue there. A get takes two turns, and a grant's bucket holds 100 ms, so long turns alone explain the refusals for stores that were idle. That much is inferred from the metrics.

Now the lent tables together read at most 1,024 calls between two of the gateway's turns. The excess waits unread, where tokens take turns and where its wait sets the level.
A smaller number would make shorter turns, but the two threads would then have to be running at the same moments, which on a noisy machine they often are not. No other number was tried.

The bound on [writes in flight](flight-time.md) refused 2,258 writes a second in the same run. It counted what a write has beyond 256 bytes, so it held back the larger ordinary writes while the smaller ones passed.
It now leaves out writes of up to a kilobyte.

With all three changes, and more gateways than in the first run, 99 real machines acked about 99.9% of the peak's updates through pauses and kills, and 90% at twice the peak. That was one run, so it does not say what each change gained.
