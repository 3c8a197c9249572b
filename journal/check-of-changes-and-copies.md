# An independent check of live changes, backups and the new flow control

**The problem.** Promises 24, 26 and 27 began to bind, and the flow control and the certifier were rewritten. Only their authors had tested them.
An independent review added nine scenarios to [the audit](../testing/audit/README.md), from the manuals, and ran them beside old ones.

**Choices.** A move is not trusted because its command ends. The scenario then destroys every other holder of some acks, or a neighbour that each quorum had relied on.
Faults come when the command reports a stage, since a move is over in seconds. A restored cluster is compared with the watched log, and is asked again 300 of the reads that the old one answered.
Trimming is checked on that cluster, so that the main record's histories stay held to the whole log. The price is that nothing is trimmed under load.

**What it found,** on development builds, with a load of 200 to 1,000 on 32 cores. No ack was lost, and no read, search, history, watch, export or restore was wrong.

| finding | how it showed | outcome |
|---|---|---|
| The flow control choked a light load on busy cores. It took capacity to be work done over time busy, and a hub that waited for cores was always busy. | Hubs' capacity fell to 86 a second. 8,414 of 31,584 writes were refused as overload, against 1 of 62,330 before. An import of 20,000 rows took over 180 s. | It took 3 s once only a standing queue limited a resource. 631 of 43,432 writes were still refused. That flow control was then withdrawn. |
| A region that was away while another's machines were all replaced refused the new ones, and so never heard of them. | With the third region destroyed, there was no merger, and `rebuild` gave up. | An unknown dialler now hands over the configuration. `the_only_other_copy_changes_machines` covers it. |
| A node with no gateway answered calls with an empty 404. | The audit's clients crashed on it. | It refuses them. `errors_are_typed` now covers every status. |
| A read that was waiting in a gateway as that moved was refused with no `retry_after_ms`. | `errors_are_typed`, six times in one run. | Fixed. |
| An import deleted its progress before it printed its result. | A kill fell between the two, and all 20,000 rows were written twice. | Fixed. |
| A demo started a new node without `--join`, if a fault had killed it first. | It stopped by itself. | Fixed. |
| A blackout while a hub was draining stopped all three regions, though every disk was intact. | They waited for three minutes, until `vouch`. | It is promise 19's second exception, so the manual says so and the audit vouches. It would be better if the old node could take its role back with no merger. |

One stall, during a replacement, lasted 3.69 s where 3.6 are allowed. Threads waited 4.6 s for cores meanwhile, so its cause is not known.

**Wrong guesses.** The double import looked like forgotten ids, but the archive showed two client names. A retention seemed never to trim: the demo's own data was four fifths of the archive,
so a quarter could not expire. The scenario now writes ballast. The first backups and exports were over before the first fault.

**Changed tests that were too lax.** The exception for replays in `assert_follows` also let an empty store begin at any fold. The simulator's operator took any return of an old machine's status to
`Registered` for a later registration, and would have excused an overtaken disk that was called empty. Both are tightened.

**Not checked:** `node keep`, zones, S3, a restore into another shape, trimming with wrong clocks, listings that outlast a store's positions, and floods.
