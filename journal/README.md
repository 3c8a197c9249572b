# The journal

One entry for each decision: the problem, the options with their numbers, and the wrong guesses. [Bugs](bugs/) have a folder of their own. An entry
describes the code as it was then. [ARCHITECTURE.md](../ARCHITECTURE.md) describes it as it is, and
[the glossary](../docs/internals/glossary.md#older-words-in-the-journal) translates the entries' older words.

## The ten decisions that matter most

Triples are east / central / west, in ms. The least that physics allows a commit is 40 / 40 / 80.

1. **[Split conflict detection by kind of write, not by key](reading.md).** A plain write always commits, so checking reads against plain writes shards without loss.
   Only transactions depend on each other's verdicts, and [one thread](the-judges-thread.md) certifies one in 5 µs. So no transaction is rejected needlessly.
2. **[Commit in one round trip](merger.md).** A voter accepts a fold only once it holds the data too, so one acknowledgement covers both. Replicating
   first and ordering afterwards would take 80 to 160 ms. The median on a quiet machine is about 13 ms over the floor.
3. **[Distrust a restarted disk](old-disks.md).** Raft assumes that a replica never forgets. Ours counts for less in a quorum until the leader has logged its return, so an
   old or empty disk cannot lose an ack. The rule is model-checked.
4. **[Keep plain writes off the transactions' path](holding-back.md).** A batch is ordered only once another region has it, and [a filter](write-filter.md) spares most conflict checks.
   Those two waits had a p99 of up to 500 and 320 ms at peak. Plain writes pay a second round trip.
5. **[Contended callers take turns](hot-entities.md),** in a queue that is derived from the log. Attempts for each commit fell from 6.1 to 1.3, and the
   far region's share of the busiest entities rose from 3% to 31%.
6. **[One rule moves every leader](leadership.md),** by whether it can get work done. With the five rules before it, 118 of 400 random patterns of broken links stalled.
7. **[Resources report capacity, and one allocator shares it](reported-capacity.md).** A call is admitted once, and a refusal names the resource. It replaced twelve controllers, but is no shorter than they were,
   and it [misses its aim](three-times-capacity.md) at three times capacity.
8. **[Stores have no log of their own](store-trait.md).** Each saves its data and its position atomically, and replays the feed. On [our own LSM tree](own-tables.md) a write takes about 3 µs, where
   a library's took 10.
9. **[Watch the transport](congestion-control.md).** BBR stalled every long link once in ten seconds, and [a cold receive window](receive-window.md) held a sudden load for over a second. One
   machine shows neither. Without BBR, west's p99 at light load fell from over 130 to 92.
10. **[Roles do no IO](simulator.md),** so the real code runs in a deterministic simulator, where one seed decides every fault. Its oracle watches the disks as well as the clients, and
    must catch each bug that is planted.

## Right answers by default
- [third-edition](third-edition.md): how folders of edition 1 open once its writers are gone, and which names are reserved.
- [search-operators](search-operators.md): which texts are refused because they read as operators.
- [stamps](stamps.md): an id says where and when it was born, so a table may forget and nothing runs twice.
- [position-gaps](position-gaps.md): each timeline starts past any position that a lost branch can have used.
- [missed-boots](missed-boots.md): a disk that missed a boot has no vote, and an empty one proves nothing.
- [clones-and-suspensions](clones-and-suspensions.md): why a clone beside a disk that is put back in place is a limit, and not a bug.
- [program-order](program-order.md): a function sees its own writes, and adds are chained, not summed.
- [search-terms](search-terms.md): equal numbers, and words in any script.
- [readiness](readiness.md): ready means refilled.
- [replay](replay.md): stores are rebuilt from the archive, which is also how old data opens.
- [growing-formats](growing-formats.md): how a record gains a field without changing an old log.
- [times](times.md): an entry's time, and the position at a time.
- [dated-by-a-quorum](dated-by-a-quorum.md): a fold is dated only if a quorum agrees, and nothing guesses about past dates.
- [a-return-under-load](a-return-under-load.md): bounded catch-up, steadier leadership, and no repeated verdicts.
- [check-of-the-right-answers](check-of-the-right-answers.md): the independent check of all that.
- [rules-in-the-fold](rules-in-the-fold.md): a fold states its rules, and the log's hash takes in its verdicts.
- [erasure-by-position](erasure-by-position.md): which erasures a restore repeats, and which lists it refuses.
- [clean-copies](clean-copies.md): each copy says how far it is purged.
- [dates-that-are-put-right](dates-that-are-put-right.md): which times are refused after a wrong date.
- [one-table-of-doubts](one-table-of-doubts.md): one rule, in every library, for whether a request may have run.
- [kafka-start-and-checks](kafka-start-and-checks.md): where a connector starts, and how it learns of its brokers.
- [cost-of-right-answers](cost-of-right-answers.md): what those cost together, in cores and waits.
- [cost-of-the-second-edition](cost-of-the-second-edition.md): the same for the fixes since 0.2.0.

## Failing over, cores, and changing a cluster
- [faster-failover](faster-failover.md): closed connections, and a timeout that follows a peer's pace.
- [dialling-and-stopping](dialling-and-stopping.md): names that hang, addresses that are silent, and a stop that drains.
- [reported-capacity](reported-capacity.md): one allocator in place of twelve controllers. *Two forms failed on real processes before the third.*
- [places-together](places-together.md): a call takes all its places at once, and holds none while it waits.
- [slow-is-not-dead](slow-is-not-dead.md), [dials-over-http](dials-over-http.md): why clients no longer bury late gateways in handshakes.
- [a-hub-in-stages](a-hub-in-stages.md): a hub certifies and reads old records away from the thread that votes.
- [flat-transactions](flat-transactions.md): transactions are certified where they lie.
- [window-weight](window-weight.md): a conflict window that keeps its ten seconds at the peak.
- [unpack-once](unpack-once.md): a batch is unpacked once, and its format stays.
- [live-views](live-views.md): a whole read passes over removed attributes.
- [empty-ranges](empty-ranges.md): a scan leaps the entities that an earlier one found removed.
- [acks-in-portions](acks-in-portions.md): why gets wait at a busy gateway, and a remedy that is unproven.
- [second-edition](second-edition.md): which fixes need new formats, and how 0.2.0 was recorded.
- [confirmed-configuration](confirmed-configuration.md): how nodes and commands know that theirs is the log's.
- [live-change](live-change.md): where the configuration is decided, and how roles move.
- [backup-and-restore](backup-and-restore.md), [former-log](former-log.md), [retention](retention.md), [import-and-export](import-and-export.md), [two-readings](two-readings.md): a user's own data.
- [old-copies-on-s3](old-copies-on-s3.md), [s3-requests](s3-requests.md): deleting what a move leaves in a bucket; refused deletes, slow links and throttling.
- [small-objects-in-backups](small-objects-in-backups.md): why a backup joins small objects, with its round trips before and after.
- [check-of-changes-and-copies](check-of-changes-and-copies.md): the independent check of all that.
- [rejoin-from-a-checkpoint](rejoin-from-a-checkpoint.md): a hub that was long away skips the verdicts that it missed.
- [index-flush](index-flush.md): the index flushes beside its applies.
- [cheaper-writes](cheaper-writes.md): where a write's cores go, and why the log has no symbol tables.
- [idle-watches](idle-watches.md): watches wait on one read of the stream's tail.
- [the-tail-on-one-machine](the-tail-on-one-machine.md): at three tenths of the peak, the tail is the wait for a core.
- [shard-sets](shard-sets.md): shards and indexes change by building a new set beside the old.
- [second-restart](second-restart.md): a dead member is suspended, so that the other two can restart.
- [a-backlog-by-capacity](a-backlog-by-capacity.md): measured capacity paces a merge.
- [a-backlog-in-portions](a-backlog-in-portions.md): a backlog's receiver paces its own disk, and senders have no controllers.
- [a-merge-on-busy-machines](a-merge-on-busy-machines.md): late threads held shipping and the stores back; a lower ceiling does not save the tail.
- [the-cut-on-the-advised-cluster](the-cut-on-the-advised-cluster.md): the ten-minute cut on 99 machines, and why its merge did not yield.
- [one-pace-for-a-rejoin](one-pace-for-a-rejoin.md): how much slower live calls are sets one pace, for shipping and for folding.
- [a-hub-that-lags](a-hub-that-lags.md): a returning hub replays only the last seconds, and several folds in a turn.
- [spare-names](spare-names.md): a client with a request in doubt goes on under another name, so that the awaited outcome is not crowded out.
- [ids-that-never-ran](ids-that-never-ran.md): the dedup table records which ids it has dropped, so the others can still run.
- [a-backlog-by-live-calls](a-backlog-by-live-calls.md): a merge yields to live calls' queues, and not to the slowest machine; why gateways forward nothing.
- [election-rules](election-rules.md): a sweep without each special rule.
- [every-call-timed](every-call-timed.md): each call through each interface, and the worst gaps.
- [rolling-upgrades](rolling-upgrades.md): the cluster names the formats that are written.
- [one-record](one-record.md): the client libraries' calls are judged by the audit's checks.

## Hot entities, queries and clients
- [chains](chains.md): many commits in each turn, checked by value.
- [rehearsals](rehearsals.md): callers announce what they will write, so a chain's links are made side by side.
- [ordered-attributes](ordered-attributes.md): ranges, sorting and counts.
- [searches-in-transactions](searches-in-transactions.md): a search's hits travel to the certifier.
- [a-go-client](a-go-client.md): its transport, the shared scenarios, and choices for standard tools.
- [standard-tools-left](standard-tools-left.md): PgBouncer, long SQL readers (in part), closures that borrow, and an expired root.
- [check-of-shards-and-queries](check-of-shards-and-queries.md): the independent check of these, and of reshards and upgrades.

## Results
- [cost-of-the-fourth-edition](cost-of-the-fourth-edition.md): cores and waits against 0.4.0, in alternating runs.
- [cost-of-the-third-edition](cost-of-the-third-edition.md): cores, waits and chains against 0.3.0, in alternating runs.
- [the-advised-cluster-at-the-peak](the-advised-cluster-at-the-peak.md): 99 machines, before and after clients spread over more gateways; and where the cores go now.
- [the-peak-on-small-machines](the-peak-on-small-machines.md): 135 machines of two cores are short of gateways.
- [where-the-time-goes](where-the-time-goes.md): the whole peak on 75 machines, by phase and by machine, beside the limits.
- [many-machines-again](many-machines-again.md): returns, a repair and cuts at the whole peak, on 108 machines.
- [peak-and-twice-the-peak](peak-and-twice-the-peak.md): 33 starved machines, beside 953ad49e.
- [baseline](baseline.md): the first whole version, and later ones measured against it.
- [small-machines](small-machines.md): the smallest cluster, on nine crowded VMs.
- [at-scale](at-scale.md): runs on separate machines, at growing sizes.
- [whole-peak](whole-peak.md): the whole peak on 33 machines, run by run.
- [fault-runs](fault-runs.md): cuts, kills, power loss and overload on real processes, with their [reports](reports/).

## The log
- [reading](reading.md): what we took from the literature, and what we left.
- [raft-not-a-broker](raft-not-a-broker.md): why a Raft library, and not Kafka or NATS.
- [tapes-and-lanes](tapes-and-lanes.md): agree once, and copy everywhere else.
- [merger](merger.md): a commit in one round trip. *Its first quorum, any five of nine, is superseded within it.*
- [log-engine](log-engine.md): tapes on disk, in a log of our own. *It superseded raft-engine.*
- [log-power-loss](log-power-loss.md): that log on a simulated disk, with its power cut at every step.
- [disk-bytes](disk-bytes.md): a batch is compressed once, by its leader.

## Transactions
- [certifier-window](certifier-window.md): what the judges remember, and how they forget together.
- [hot-entities](hot-entities.md): rivals take turns, and the log is their line.
- [transaction-budgets](transaction-budgets.md): one measure of cost, a budget for each transaction, and heavy requests that wait for each other.
- [quotas-of-ids](quotas-of-ids.md): telling a resend from another request, and what each token may make the cluster remember.
- [request-ids](request-ids.md): keeping a resend safe when memory is short, or a replica was away.

## Failures
- [old-disks](old-disks.md): surviving old and empty disks with a library that cannot.
- [restocking](restocking.md): when a wiped stripe replica has really caught up.
- [restored-regions](restored-regions.md): disks that are known to be copies cannot outvote the truth.
- [replaced-machines](replaced-machines.md): a machine that runs on beside its successor has no say.
- [forked-logs](forked-logs.md): a region that goes on from backups keeps its fork at home.
- [rebuilding-a-region](rebuilding-a-region.md): close its log, and start from a testament.
- [metering-a-backlog](metering-a-backlog.md): a backlog crosses at 3.5 times its own speed. *Superseded by [flow-control](flow-control.md).*
- [a-backlog-pays](a-backlog-pays.md): the backlog, and not the other regions, waits for whatever is slow. *Its throttles are superseded by [flow-control](flow-control.md).*
- [stalling-machines](stalling-machines.md): going round a machine that stalls for milliseconds. *Its race and head start are superseded by holding-back.*
- [leadership](leadership.md): one rule moves every leader, and timeouts follow measured round trips. *It supersedes merger's placement and "no relay".*
- [overload](overload.md): refuse bulk updates first. *Superseded by flow-control.*
- [flow-control](flow-control.md): stages report their queues, and calls and backlogs get credit by those.
- [flight-time](flight-time.md): a flood's writes in flight are bounded by time, since grants come too late.
- [noisy-fleet](noisy-fleet.md): no rate follows the worst of many machines. *Deleting the sum of queues was needed, and far from enough.*
- [shedding-at-the-client](shedding-at-the-client.md): a gateway tells each token what share of its calls to keep back. *The stores' grants could not go.*
- [crowded-gateways](crowded-gateways.md): a gateway that is busier than its peers hands clients over, and helper threads read only a turn ahead.
- [counting-overload-code](counting-overload-code.md): the files that deal with overload, and what fails without each mechanism. *The aim of 4,000 lines is missed.*
- [rules-against-their-absence](rules-against-their-absence.md): 36 rules of overload were each switched off. *All but two small ones were needed.*
- [three-times-capacity](three-times-capacity.md): a congestion window in the client, and reads that yield to transactions.
- [full-disks](full-disks.md): budgets come from the real disk, and a full one is waited out.
- [trimming-by-growth](trimming-by-growth.md): a log is trimmed, and stores save, when the space is wanted.
- [memory](memory.md): adding up a node's limits.
- [prefaulted-heap](prefaulted-heap.md): huge pages, faulted in as a node starts.

## Stores
- [store-trait](store-trait.md): one trait, and no second log.
- [kv-layout](kv-layout.md): versions as deltas and images. *The layout stays; its engine is superseded by the next.*
- [store-engine](store-engine.md): hashed layers over tiered runs. *The runs stay; its tables and layers are superseded by the next.*
- [own-tables](own-tables.md): the engine's own tables, and strings shortened one at a time.
- [index-layout](index-layout.md): how postings are laid out.
- [archive-layout](archive-layout.md): each change written once, in Parquet.
- [stream-blocks](stream-blocks.md): blocks, and a tail served by scanning. *Leaving them uncompressed is superseded by fewer-bytes.*
- [three-lean-stores](three-lean-stores.md): less CPU in the index, the archive and the stream. *It supersedes those entries' figures.*
- [fewer-bytes](fewer-bytes.md): the stores write less, and more evenly.
- [catching-up](catching-up.md): a subscriber that is behind unpacks only its share of the stream.
- [beyond-memory](beyond-memory.md): a get that misses the page cache holds up nothing else.
- [store-cpu](store-cpu.md): two rounds of tries at a flat profile, and the few that were kept.
- [long-verify](long-verify.md): a `verify` that outlasts its calls.
- [query-budgets](query-budgets.md): a query is tried cheaply first, and costly ones wait only for each other.
- [large-entities](large-entities.md): no limit on an entity's size, and a row for each attribute of a large one.
- [as-of](as-of.md): a plain write may yield to a newer one, and each store decides that by one rule.
- [as-of-outside](as-of-outside.md): followers, exports and checkers, once a write can lose.
- [erasure](erasure.md): an erasure is three ordinary writes, and a restore repeats those that it undoes.
- [purge](purge.md): erased values go by building new stores and new log files, and every node must say that it has none left.
- [postgres-tls](postgres-tls.md): TLS to PostgreSQL is the default, and OpenSSL judges the certificates.
- [postgres-subscribers](postgres-subscribers.md): a logical subscriber checks its own rows.
- [postgres-replica](postgres-replica.md): PostgreSQL as a store. *It superseded a follower of the stream.*
- [archive-on-s3](archive-on-s3.md): how a bucket differs from a disk.

## Waits and cores
- [planner-stride](planner-stride.md): stores beside their stripes in a large ring, which saves 60% of the bytes between machines.
- [cells](cells.md): three workers to a stripe, and only as many gateways as the load needs. *It supersedes the ring.*
- [fewer-turns-together](fewer-turns-together.md): what cells, threads by load and the cadence gained on one machine, and why that is far from half.
- [rounds-by-load](rounds-by-load.md): a busy thread's rounds grow to 2 ms; what the tail on one machine was; and the distance from the roofline. *No thread of a node was full.*
- [the-third-edition-timed](the-third-edition-timed.md): the ordinary build against 0.3.0 on a new seed and on a noisy fleet, and which aims it misses. *Its figures supersede those of rounds-by-load.*
- [the-first-second](the-first-second.md): the balancer helps a swamped thread sooner, and takes lent sessions back; and where the time goes. *A build that seemed slower on full cores was not.*
- [congestion-control](congestion-control.md): BBR stalls every long link once in ten seconds.
- [receive-window](receive-window.md): a long link is ready before its load comes.
- [transport-and-threads](transport-and-threads.md): a task for each role and link. *Beyond one core, superseded by seats-and-rounds.*
- [wake-ups](wake-ups.md): half as many messages for each fold, block and batch. *Its paces were set again in the-tail.*
- [seats-and-rounds](seats-and-rounds.md): a role keeps to one thread, and a busy thread works in rounds. *Its count of threads was set again in what-a-node-costs.*
- [what-a-node-costs](what-a-node-costs.md): fewer, busier threads; and why a node still has a log for each replica, and the same allocator.
- [gateway-in-parts](gateway-in-parts.md): a state machine for each kind of call, over four parts. *Every seed kept its trace, but the code grew.*
- [threads-by-load](threads-by-load.md): a worker's threads follow its load, and a gateway serves its sessions in its own turn. *A call costs 46 µs, and not the 29 that was hoped for.*
- [gateway-threads](gateway-threads.md): sessions that run no transactions have threads of their own; and what is left of a call's cost. *Superseded by threads-by-load.*
- [the-tail](the-tail.md): what made the slowest transactions slow.
- [what-a-verdict-waits-for](what-a-verdict-waits-for.md): each wait, its share of the tail, and its way round.
- [holding-back](holding-back.md): plain writes leave the transactions' path, and pay a round trip.
- [the-judges-thread](the-judges-thread.md): a verdict waits for memory; a checkpoint in steps; a judge that is behind does less.
- [write-filter](write-filter.md): a judge asks a screen only when it might find something.
- [hedged-gets](hedged-gets.md): two copies, a second try within milliseconds, and a feed that hurries for a search.
- [where-the-cores-go](where-the-cores-go.md): the budget at three tenths of the peak, and a profile-guided build.
- [cost-of-a-call](cost-of-a-call.md): a call costs the cold memory that it touches.
- [cold-misses](cold-misses.md): what was left of that, and how little it gave.
- [fewer-packets](fewer-packets.md): what packets cost between machines, and sending fewer.
- [one-beat](one-beat.md): a census of packets, one beat for plain writes, and which paces beat their own absence.
- [one-cadence](one-cadence.md): busy regions seal in step, for half as many folds.
- [head-start](head-start.md): a shorter hold-back for a distant region, and why the gate waits for batches.
- [a-longer-beat](a-longer-beat.md): 20 ms past four workers, foreign batches that share packets, and one thread for a light worker.
- [slow-machines](slow-machines.md): hubs name a machine that is far slower than its peers, and why handovers for stalls stay.
- [queries-linger](queries-linger.md): gets wait 2 ms for others to the same machine, and why a shared round lost.
- [a-thousand-nodes](a-thousand-nodes.md): wider paces and express gateways, counted in the simulator.
- [planner](planner.md): one layout, and costs that are fitted to runs.

## Clients and operators
- [unread-logs](unread-logs.md): a node drops log lines, and never waits for their reader.
- [sparse-parquet](sparse-parquet.md): importing Parquet skips the nulls.
- [client-transport](client-transport.md): a session on an upgraded connection. *Protobuf on it is superseded by cost-of-a-call.*
- [many-writes](many-writes.md): one call, taken apart at the front door, with an id for each write.
- [client-resends](client-resends.md): telling a slow gateway from a stopped one.
- [quiet-clients](quiet-clients.md): a refusal about the whole region holds calls at the client, or sends them to another region.
- [hedged-calls](hedged-calls.md): a client goes round a stalled gateway within milliseconds.
- [python-client](python-client.md): HTTP, and one set of rules for blocking and asyncio.
- [python-connections](python-connections.md): each call borrows its own connection, from its event loop's pool.
- [java-client](java-client.md): blocking HTTP on the caller's thread, and each call's time beside Go's.
- [kafka-connector](kafka-connector.md): a Connect source on the Java client, and one task's rate.
- [saved-ids](saved-ids.md): request ids that outlive a process.
- [concurrent-bookmarks](concurrent-bookmarks.md): how a program with no library keeps its bookmarks.
- [security](security.md): TLS, tokens and prefixes.
- [hostile-clients](hostile-clients.md): the holes that a second reading found.
- [two-doors](two-doors.md): a stream ends with its own token, and a secured demo is secured throughout.
- [format-versions](format-versions.md): a version for each format, held by tracing its types.
- [noticing-a-stall](noticing-a-stall.md): `status` goes by what gets decided, and probes an idle cluster.
- [addresses](addresses.md): what a node binds, what it advertises, and which names a balancer may have.
- [console](console.md): one node surveys the cluster, on a budget.

## How we know
- [the-tree](the-tree.md): what ships, apart from what tests it.
- [simulator](simulator.md): the real roles in a fake world, and the bugs that it found.
- [fuzzing](fuzzing.md): every decoder, and how far a peer is trusted.
- [extreme-requests](extreme-requests.md): valid requests at the limits, beside innocent clients; and what still fails.
- [a-flood-of-connections](a-flood-of-connections.md): handshakes have a thread of their own.
- [relays](relays.md): latency and cuts, applied from outside the nodes.
- [progress-on-processes](progress-on-processes.md): sick machines and far regions, against the clock.
- [ci-time](ci-time.md): the checks run side by side, and those that go by the clock have cores of their own.
- [races-in-the-interop-tests](races-in-the-interop-tests.md): adding one kind of delay at a time found more of them than running the suite again.
- [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md): two that were wrong, and those that need a quiet machine.
- [loosened-tests](loosened-tests.md): a second reading of each test that was made easier to pass.
- [benchmark](benchmark.md): where the obvious way to measure gives a wrong figure.
- [checking-every-answer](checking-every-answer.md): the checker. *Holding the record in memory is superseded by the next.*
- [checking-in-shares](checking-in-shares.md): checking in bounded memory, on many machines.
- [audit](audit.md): the promises, checked from outside.
- [drill](drill.md): operator's commands against faults, on real processes.
- [open-leads](open-leads.md): suspected bugs that have not been tried.
- [leads-settled](leads-settled.md): the verdict on each lead and caveat that was followed.
- [last-check](last-check.md): the independent check of 0.2.0.
- [a-newcomers-trial](a-newcomers-trial.md): the manual, followed by a reader who knew nothing else.
- [check-of-8719f2d3](check-of-8719f2d3.md), and then [check-of-966f095c](check-of-966f095c.md): two later independent checks.
- [check-of-the-third-edition](check-of-the-third-edition.md): the latest, of the upgrade, times, deletions and backups.
- [check-of-the-libraries](check-of-the-libraries.md): the independent check of the Java client, saved ids and Python's connections.
- [check-of-the-gateway-and-the-runner](check-of-the-gateway-and-the-runner.md): the divided gateway and the new test runner, compared with what they replaced.
- [check-of-marks-and-sessions](check-of-marks-and-sessions.md): the independent check of `as_of`, the table of sessions, shedding and the tutorial.
- [check-of-the-promises-in-edition-3](check-of-the-promises-in-edition-3.md): the independent check of rounds, chains, slow machines, the upgrade from 0.3.0 and erasure, under load.
- [last-check-of-the-promises](last-check-of-the-promises.md): the independent check of erasure through every interface, of resends across a rebuild, and of all the promises after the last changes.
- [check-of-the-changed-tests](check-of-the-changed-tests.md): a second reading of the tests that changed after 3f7af937, and of two new rules that decide verdicts.
- [check-of-the-tests-changed-with-erasure](check-of-the-tests-changed-with-erasure.md): the same for the tests that changed after efe6a0d6, with the races in the new ones.
- [leads](leads.md): which suspicions about release 0.4.0 were reproduced, and which were ruled out.
- [checks-from-outside](checks-from-outside.md): what each independent check ran and found, up to 953ad49e.

## Bugs

Each file in [bugs/](bugs/) says how a bug showed, what caused it, how it was fixed, which test shows it and what that cost.
[Open bugs](../docs/internals/open-bugs.md) lists those that are open, and [cost-of-the-fixes](cost-of-the-fixes.md) adds up the costs.
