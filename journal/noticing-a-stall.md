# Noticing that nothing is being decided

**The problem.** `status` listed causes: no leader, cut off, a full disk. An independent review stopped every transaction by filling
the table of outcomes, and `status` said "Healthy". So it did here, on six nodes to a region, with a sequencer's leader cut off from
two of its region's three gateways, whose every transaction then failed. The next such fault will not be on the list either.

| option | |
|---|---|
| alert on the share of calls that fail | It exists, and takes five minutes. It says nothing of an idle cluster, and `status` cannot see it. |
| a canary write and transaction | The most faithful. But each takes a position and a line in the archive for ever, an import needs an empty log, and it passes when only some clients are refused. |
| gateways watch their own calls | Blind until a client has suffered. |
| **that, and probes that take no position** | The probes miss what only a real call meets, such as a table of ids, a screen or a store. The calls cover that. |

**The probes** were both to hand. A stripe's leader proposes an empty batch, which is sealed, copied abroad, folded and shared like any
other. A gateway sends the barrier that a `latest` read uses, and waits for its block to be folded. A busy cluster sends neither.

**They are sent only when somebody asks.** We first sent them every 2 s. On the old protocol that named each stalled pattern, but `status`
could go on saying "Healthy" for 7.2 s after the fault. And the simulator found a cost: an idle region's log was always growing, so one that was
restored from backups could never again rejoin by itself. Now a request for a node's status or metrics starts them, and `status` waits for the
result. A cluster that is being scraped still pays that cost, as it would for a single write.

**The calls.** For transactions, and for each stripe, a gateway notes for how long calls have waited or failed with none decided. A probe
that gets through does not clear that, or the full table would have been hidden again. A failure does not count if it is the request's
own doing: its token's quota, a full line, a bookmark from the future, its weight, or a timeout under a second.

With no further call, nothing shows that such a fault has passed. We could have kept the alarm up until a call succeeded, but a quiet
cluster would then never look well again. Clients also leave a gateway that refuses them, so it may never see that success. The alarm is
dropped after 15 s, or sooner if the probe sees the fault too, or the leader, the region's health or its room on disk changes.

**How long is too long** is promise 19's bound, from the round trips that the hubs measure. Roles report only times; `status` applies the
bound, and the alert uses 15 s, which is past it at any round trip that we allow.

**What is weak.** A fault that the probes miss is seen only if calls keep coming, and only if none at that gateway succeeds. In an idle
cluster nothing tests the way from a gateway to a stripe's leader.

**Later: a change of leader is not a problem either.** A process test that read `status` just after the demo's "ready" failed one
run in four. The merger's leadership was moving to the middle region, and for about 40 ms the hubs knew no leader. `status` now
polls through that, within the bound that it already gave undecided work, and `demo` waits for that first move. Through 20 forced
transfers, none of 693 statuses was unhealthy, while one hub, sampled directly, knew no leader 72 times. The price is that `status`
takes those few seconds to report a group that really has no leader. The console shows single samples, so it can still flash one.
