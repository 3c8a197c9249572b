# An independent check of marks, sessions and shedding

Somebody who wrote none of the code used `as_of`, the table of sessions, shedding, the tutorial and `node gather`, and read much of their code.
Everything ran on real processes, on one very busy machine, so no time was measured. The builds were 335c05b0, then a build close to 8a53cd90, and last 6efba7d2.

**No answer was wrong, no ack was lost, no request ran twice, and no caller was wrongly told that its call had no effect.** The tutorial could not be followed as written, and is mended.

## Writes with `as_of`

The checker has its own model of the rule. It takes only the order of the entries from a watch, and takes each entry's content from the recorded request, so it also works out every `add`, `copy` and `from`.
Fifteen HTTP callers in three regions wrote 24 entities and one of 700 attributes. Nine writes in ten had a mark, with many ties, and some were times.
To see that the checker can fail, its model was changed to let the earlier of two equal marks win. It then found over 1,000 breaches of seven kinds in the first record.

The faults, in two runs, were cuts of a region and of a link, a cut-off region's late `regional` writes, pauses, a wiped disk, an old disk, and kills of stores, of a stripe and of every node.

| promise | how it was checked | result |
|---|---|---|
| Reads, scans, searches and histories follow the rule, at the present and at earlier positions. | The two runs logged 16,333 entries, in which 13,679 writes of an attribute lost. About 5,000 answers from all regions were compared with the model, with versions and marks. | All were equal, and `verify` agreed. |
| Conditions, `add` and `copy` see the value that won. A loser conflicts. A rejection has true values, or says `values_omitted`. | 4,166 commits, 1,311 declines and 674 rejections. | All were right. |
| A watch with `values` gives each entity just after each entry. | One watch in each region followed both runs through the faults. | Each had every entry, with the model's values. |
| A follower with `marks` can keep the state. | Python's `Change.apply` followed from a snapshot. | It had the model's values and marks after each of 17,845 writes. |
| A watch with neither ends before the first write with an `as_of`. | Over HTTP, and with the `watch` command of 0.3.0. | Both ended with `invalid`. |
| An entity of over 16 MiB ends a watch with `values`. | An entity grew by 1.8 MB at a time. | The watch gave nine entries, and then a clear error. |
| A new index, a reshard and a retention keep marks. | Under load: `index add`, and all four stores from two shards to four. Then a retention of 20 s deleted the history, and three stores were merged again from what was left. | All answers were the model's, or `too_old` for deleted positions. |
| A backup restores marks. | It was restored to a position two thirds of the way through, and the load then went on there. | All answers were the model's. |
| Many marks survive restarts. `import --as-of` yields, and `export --marks` makes a true copy. | Four rounds wrote 120,000 entities out of order, with kills and a wipe between them. The export was imported into a new cluster. | Every region and the copy had the model's values, marks and counts of hits. So had the guide's `state` view in DuckDB. |
| `as_of` is refused until the upgrade is finished. | Nine nodes and a PostgreSQL node rolled from 0.3.0 under load. Two went back, and forward again. The load began to send marks as `upgrade finish` started. | No mark was taken before that, and none of the 11 requests that were then `invalid` ran. |
| PostgreSQL shows the values that won. | In the same run, through a kill of its node and of the database. | Both views matched the model, and `verify` agreed. |
| Bad input gets a clear error. | About 55 requests tried the bounds of numbers and times, wrong types, misplaced fields and reused ids. | Each was refused or taken as documented, but for the two points under "Found". |

The first run of the 120,000 entities failed because the model was wrong. It took a `null` in an imported row for a removal, and the guide says that it writes nothing. The run that replaced it sent those removals over HTTP.

## Sessions

A program of the checker's own spoke the frames to one node of four cores, with and without TLS.

| case | result |
|---|---|
| Requests sent with the upgrade, sent a byte at a time, and of up to 1.8 MB among small ones. | Each was answered once. |
| Large frames of garbage, an empty frame, and a length of 4 GiB. | The first two got errors, and the session went on. The last closed it. |
| A client closes its side after 3,000 requests and half a frame. This was tried only without TLS. | It got 3,000 answers. |
| 400 sessions were closed or reset in the middle of a frame, an answer or a wait for events. | Memory did not grow, and every socket was freed. One that is closed during a wait for events keeps its socket until that call's timeout, as in 0.3.0. |
| Four clients stopped reading, with 54 MB of answers due to each. | The node stayed idle, and another token was served. One then read on, and had 12 answers and 18 refusals. |
| Six sessions sent 1.8 million reads in bursts with TLS, on each of two builds. The node started its helper threads. | Every tag was answered once, with its own key. |
| A token expired, or was revoked, in an open session. | New calls, a half-sent write and a waiting call for events were `unauthenticated`. Idle sessions were closed too. |
| A token's limits on calls and on connections. | The rate held, and closed sessions gave their places back. |
| The node was stopped with 199 writes in flight. | All were answered first. |
| Both releases' commands and Python clients, against the other's gateways. The benchmark of 0.3.0, against new nodes. | All worked. The benchmark checked 8,085 answers, and found no breach. |

## "No effect" is true

Go, Java, Python and the Rust command line wrote a new key in every call: plain, regional and many writes, conditions, and functions. The command line made only single writes and transactions.
Timeouts were from 0.3 to 5 s, and half of the clients knew the other regions. Each of two runs of 100 s had cuts both ways and one way, a pause, a lag and a kill.
Then 1,500 Go callers overloaded the cluster's two cores, so that gateways sent real levels, and their region was cut off. The whole log was then compared with what each caller had been told.

| the caller was told | writes | in the log |
|---|---|---|
| success | 79,978 | each once |
| that it had no effect | 44,946 | none |
| unknown | 40,953 | 18,134 once, and none twice |

Go, Java and Python each met refusals for lack of cores. The command line met none.
The retry loops of Rust, Python and Go were also read for a path that forgets an earlier send, and none was found. Java's was only run. A gateway sheds a call, or refuses it for being slow, before the call begins.

## The tutorial and `node gather`

Six nodes of 0.3.0 were founded with every store away from its stripe, and upgraded. Under the load above, `node gather` moved all eight stores, though a node was killed meanwhile. A second run moved none, and all answers were the model's.

## Found

- **The tutorial stopped at its second section.** It says to enter the examples at Python's prompt. Before Python 3.13, a blank line ended `dispatch` early there, and a missing one broke the next example. The test had run them only as a script. Both are mended, and a test now enters them line by line.
- **`"as_of": null` counts as no `as_of`,** so the write wins and clears the mark. JavaScript sends that for `NaN`, as after a date that failed to parse. The guide now says so. Refusing it would be safer.
- A scan's page token is accepted with another value of `marks` than its first page had.
- From reading only: in a call of many writes, a library takes an `invalid` beside a success as proof that no earlier send of that write ran, unless it has an `as_of_time`. "Needs edition 3" is such an `invalid` too. It would mislead only if a gateway had a configuration from before `upgrade finish`, after another gateway had taken the write.

## Not run

- Any commit after 6efba7d2. Those include changes to the table of request ids, and to how long commits wait while calls are shed.
- gRPC, the console, the Kafka connector, S3, and the Java, Go and Rust followers of marks.
- Chains and searches in transactions with marks, and an `ordered` index with marks.
- Wrong clocks, real power loss, and an index whose marks outgrow memory.
- The Rust library under a real level, shedding among several tokens, and a gateway that sends clients away for being slow.
- No run proves that a watch's `values` came from the archive, or that a lent table was taken back.
