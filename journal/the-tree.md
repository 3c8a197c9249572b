# The tree

**The problem.** Twenty-four crates lay in one folder, with the test tools among them. An independent review found that the server linked
12,400 lines of those tools, that `status`, `rebuild` and the console depended on the crate that breaks local clusters, and that a node
parsed the benchmark's recipes itself. Every new cluster also got the benchmark's attributes, so `slot`, `truck` and `holder` refused plain writes for ever.

**Now** 14 crates ship, and the rest is in `testing/`. `cargo xtask test lint` builds the binary without it, and refuses any other dependency on it.

| merge | done? | why |
|---|---|---|
| the gateway into `roles`, `trust` into `api`, `front` into `server` | yes | Whoever used one nearly always used the other. |
| the log, the engine and the volume into `storage` | yes | They share the file-system trait, and the simulated disk that tests it. |
| PostgreSQL and S3 into `stores` | as features | The simulator cannot fake them, and should not build them. |
| the planner into `admin` | no | It is pure, and the simulator lays out clusters with it. `admin` would bring in the whole server. |
| `freight` into `lab` | no | The same, for the simulator and the checker. |
| `demo` and `bench` into a second binary | no | A newcomer's first command is `meridian demo`. One default feature does as well. |

**Imports.** Whoever starts a node gives it its sources of data, which is how a restore will come in. A store used to take a recipe that it could not
parse to mean no data, on the grounds that failing would stop it for good. That was safe only while every node had the same parser: with files, or
with two builds, copies of a shard would have differed in silence. Now it logs an error and tries again, and the node's other roles go on.

**No fake cluster.** The tests of the front end, the client and the command line ran against a model in memory: 438 lines, and a fifth implementation of transactions.
They now run against a real node in their own process ([`harness`](../testing/harness/src/lib.rs)), behind an interposer that scripts delays, lost answers and refusals.
That saved no lines, since the harness is about as long. It adds about half a second to a test, and what the tests assert of verdicts, pages and watches is now true of the product.
Three answers are still scripted, because a healthy new node will not give them: `too_old`, `expired`, and digests that differ.
Repeated runs on one busy core found two mistakes of ours. A killed gateway's port could go to another test, so the port now stays bound. And we asserted that
no write left its region, where a write that has yet to be sent may; the interposer now gives each region its own ids, so that only a resend elsewhere shows as a duplicate.

**What it costs.** The client's and the front's tests now build the whole server, and the simulator builds the API's spellings for the sake of tokens' rights.
