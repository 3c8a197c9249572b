# How much code overload takes, and what could not go

**The aim was at most 4,000 lines and 70 constants. It is missed by far, and the code has grown.** A review of 392a65a0 counted 6,312 lines and 118 constants, and did not list its files. This list is meant to be reused.

## The method

Count every line of these files, comments and blank lines too, up to an inline `mod tests`. Files of tests are left out. A constant is a `const NAME:` anywhere in what is counted.

| crate | files under `src` |
|---|---|
| `flow` | all |
| `model`, `protocol` | `shedding`; `flow`, `preemption`, `slow_machines` |
| `roles` | `gateway/admission/`, `gateway/slow_machine`, `gateway/stores/{slots,hedges,pings,copies}`, `hub/{flow,flow/,log_usage}`, `slow_machines/` |
| `server`, in `front/` | `net/{pacing,streams,idle,handshakes}`, `wire/{offload,shedding,session/mod,session/outbox}`, `bridge/{memory,shedding}` |
| `stores`, `replication`, `client` | `replica/{apply_usage,read_usage}`; `group/stall_detector`; `hedge` |

At 392a65a0 the same files have their older names, and the client's `link/throttle` and `front/bulk` count too.

| commit | lines | constants | of those, in `flow` |
|---|---|---|---|
| 392a65a0 | 5,088 | 111 | 1,650; 35 |
| efe6a0d6 | 6,427 | 137 | 2,345; 50 |
| dbaa31c3 | 6,490 | 145 | 2,379; 52 |
| dbaa31c3, by a second script | 6,499 | 145 | 2,382; 52 |
| c84848c4, by that script | 6,522 | 145 | 2,382; 52 |

The review's list must have been longer, so only the differences here mean anything. One mechanism has gone since efe6a0d6: the gateway's own ledger of memory, for that of `flow::tenant`.
The simulator now runs that ledger, for requests too. It still runs no pacer, no turns of the session table, and no token's rate.

## What was tried

Each was switched off alone, under the 217 tests of the gateway's harness, unless its row says otherwise.

| without | what failed |
|---|---|
| the rate of a shard's reads, leaving its 256 in flight | A small store served nothing from its eighth second. |
| that rate, with a bound in flight by Little's law instead: 16 and 200 ms, or 32 and 100 ms | The same, from the ninth or eleventh second. A query that times out gives its permit back while the store still has it. |
| the hubs' grant | Six tests. Floods with timeouts of 300 or 500 ms committed nothing from their second second, and the log fell 24 s behind, for the same reason. |
| the later hints of a sustained flood | Four. Calls were refused for 5 to 7 s after it. |
| refusing a standing queue of reads at once | A flooding session was not told within a second. |
| the gentler cut for transactions | One, by 10 ms. |
| the longer wait for commits, with those hints and the demand of new queues, in the simulator | A burst in a flood of writes was served at 69%, where it was 87. |
| together: the stripes' grant, the bulk changes' grants of cores and links, and the demand of new queues | Nothing, nor in 23 simulated stories. |

The last row is a gap in the tests more than a finding: no story has a slow stripe leader in every region, or bulk changes on a narrow link. Those four are about 25 lines, since a resource is only a row in a table,
and nodes of edition 2 still exchange their figures. They were kept.
[A later trial](rules-against-their-absence.md) of 36 rules showed that the two grants for bulk changes are needed.

## The design that was not built

One bound on permits in flight could replace the allocator, the buckets and most of the reports, which we put at 1,300 lines. A permit would have to last until the log and each shard's best copy have finished with the call,
whether or not its caller still waits; the failures above show why. That needs a new report of how far the stores have come, a rule for a region that is cut off, and a base latency for each gateway.
The last is what [refused 60% of the updates](noisy-fleet.md) on noisy machines. It would still leave about 5,200 lines, since most of the rest bounds memory or goes round slow machines.
