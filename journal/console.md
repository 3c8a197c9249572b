# The console's node surveys the cluster, on a budget, with its reader's token

**The problem.** A page must show a cluster of up to 1,000 nodes each second, from a region that may be cut off,
and cost the main job nothing that it would notice.

| who gathers | why not, or why |
|---|---|
| the browser, from every node | Every node would have to allow other origins, and be within the browser's reach. The cost grows with readers. |
| hubs, over the nodes' own links | It puts new messages on the threads that verdicts wait for, and needs a wire format. |
| Prometheus | The demo has none, and it is what you lose sight of in a cut. |
| **the serving node, over HTTP** | It is `meridian status`, repeated. No role knows of it, and with no reader it does not run. |

Only the last was built. It needs credentials, and a node has no token, so it passes on its reader's.

**Hubs each second, and the rest in turn.** Nine hubs know what a reader watches most: health, position, backlog and
the hot entities. A round adds 16 gateways and 32 other nodes, so 1,000 nodes take under half a minute. Answers of
different ages cannot be compared, so a role's lag is taken against the hubs of its own round, and a node's rates
against its own last answer. Where nodes take turns, the page shows the stores' lag and leaves out their positions.

**Measured** on a debug build, nine nodes with TLS, on a shared machine whose load was 50 to 120, so only roughly:

| | P-384 certificates | P-256 |
|---|---|---|
| the console's thread, one reader | 32 ms a second | 13 |
| the same, 20 readers | 31 | 14 |
| a node that is asked, for each ask | 2.8 ms | 1.9 |

Each ask is a new connection, and a profile showed that most of the first column was the handshake: the certificate
library's default curve is P-384. Every client paid that too, so certificates now use P-256. Keeping connections to
the hubs open would save most of what is left. A test counts the asks at over 400 stand-in nodes, with 20 readers;
no real cluster of that size has been watched, and no benchmark was run with and without a reader.

**What looking at it changed.**

- Buckets 25% wide showed every verdict as 45 or 90 ms, with a p99 of 50 or 100, whatever happened. Nodes now count
  in fifths of a bucket, and Prometheus is shown the sums.
- In two regions of three the hops added up to almost nothing, because no role can time the wire. The page shows the
  remainder as a row of its own. It is a difference of medians, and no more than a guide.
- Cutting off a region built no backlog, since all the demo's writes asked for global acks.
- A position of twelve digits burst its box. The test of a large cluster now looks for overflow.

**No framework.** The page is seven small modules, which are served as they are written. Text only ever becomes a
text node, and the page's policy allows no other origin, so a hostile key cannot run. Faults are taken only with
JSON's content type, which a browser will not send across origins unasked: the gate alone would let in a page from
another port of the same machine.
