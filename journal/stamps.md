# Stamps: no request runs twice, and no clock is trusted for it

## The problem, and how we knew

A dedup table dropped a client after 35 minutes of silence, and its ids were then new. An independent review paused one node of nine for 37 minutes, with its
clock stopped. When it woke, its old copies of acked writes ran again: 11 of 32 shipments went back from `delivered` to `loaded`. A deposit that was resent
over HTTP after 37 minutes was counted twice, and so was a write that was resent to another region.

The other side of the same rule was that a table could forget nothing sooner. So 30,000 depots that restarted once under one token had 16,310 refused for 36 minutes.
Five open bugs had that one cause: an id had no age, so only a clock could give it one.

## What was chosen

An id carries a [stamp](../crates/model/src/stamp.rs). A table keeps, for each tenant, the newest stamp that it has forgotten, and an unknown id that is no newer gets `too_old`.
Safety needs only that a resend keeps its stamp. Everything below is about progress.

### What a stamp counts

| option | why not |
|---|---|
| the global position | It stands still in a cut. Once a name with the present stamp is forgotten, every new name is refused until the region rejoins. |
| the region's block number | It goes back when a region is rebuilt or restored. And a transaction that is resent abroad names a block that may never be folded, so nobody there can tell it from a forgery. |
| a date | The clock again. |
| **the position, and then the block** | Chosen. Positions never go back, and any request that runs takes a later one. The block only breaks ties, so it matters only in a cut. |

A stamp from the future would lock its tenant out once it was forgotten. Remembering the lesser of the stamp and the present would let it run twice, and treating it as no stamp
would make a permanent name of every request that came through a gateway a millisecond behind. So [the gateway](../crates/roles/src/gateway/region/stamps.rs) waits a second for the log to catch up, and then refuses.

### Which horizon an id is checked against

Checking only unknown names runs a request twice once its client returns. Checking every unknown id against the present horizon is safe, but then a flood turns away a steady
client whose stamp is a few seconds old. So a session keeps the horizon from when it began: whatever was forgotten later was not its own.

### When to forget

| option | why not |
|---|---|
| after 35 minutes, as before | A fast clock then breaks the promise of 30 minutes, so stripes would have kept their clock quorum and the date's corrections. |
| only for room | No clock at all. But every table that sees new names would stay full for ever, with its checkpoints, and tenants that have gone would keep their share. |
| **for room, or after six hours** | Chosen. A clock must run twelve times too fast to be noticed, and it then costs a `too_old`. |

When the shared part is full, forgetting the oldest names of all would let two addresses flush everybody. Those who have most are cut to one level instead.

A name without stamps shrinks to a floor, in the same map, for 176 bytes. A map of its own would hold about twice as many, but needs its own copy-on-write for checkpoints.

### Finding a forgotten outcome

`too_old` carries the stamp's position. The request can no longer run, so it took effect if and only if the stream has its id between there and a `latest` read.
A stripe may have forgotten a write that is committed but in no block yet, which that read would miss. So it holds `too_old` back until all that it has committed is sealed.
Having the gateway search by itself was rejected: the search can be long, needs the right to read, and cannot check the fingerprint.

### What an independent review found

No request ran twice. But "it had no effect" was wrong in five ways, each with a test now.

| the wrong guess | the fix |
|---|---|
| A stripe's `too_old` is final. It was not if the stamp was newer than any that the name had run with: once the name was forgotten, no horizon covered it, and a late copy ran. | The leader logs that stamp first, as a certifier always did. Running such a write as new would also be safe, but would take the floor's protection from a caller that changes its stamp. |
| Whoever calls `find_in_stream` has had `too_old`. Of many writes, one may have while another is still on its way. | It fails with `Unknown` until every write's outcome is final. |
| The oldest stamp can stand in for one that was lost. Its `too_old` says nothing of the first send, whose stamp is newer. | Such a request can be found, but never ruled out. |
| Python's `look_after` is before all of a call's writes. A refused write took a newer stamp, and those acked earlier were missed. | Once any write has a result, only `too_old` changes a stamp. |
| An id reads the same to every token. Another holder sees it after its holder's name. | Python allows for that, and Rust refuses another holder. |

Also, `look_after` could be in a gap or before an import; a burst could pass a quota by 4,096 names, for good; and an id that an old stripe log has twice was remembered as either request.

## What went, and what could not

Gone: the leader's reservations, loans for overdue ids, idle batches, the stripes' clock quorum, the date's corrections, the libraries' limit of 30 minutes, and the Python client's probes for a gateway's region.

The old rules for room and age stay, in [`by_age.rs`](../crates/replication/src/dedup/by_age.rs), because a fold from before this change must give the same verdicts. The first fold with dates switches.
We expected `reclaim` to go too. It stays: without it, a few silent clients' unsettled ids would push out thousands of whole names.

## Cost

A logged id grows by about 17 bytes before compression, and a session by 40 in memory. A client makes one small call before its first write, or after a minute of silence.
A table that sees many new names stays larger for six hours. No speed was measured.

## What was run

The review's pause of 37 minutes, sped up, now undid none of 96 shipments, and left the deposit at 100. Six fleets of 30,000 new names under one default token had none refused.
Simulator seeds from 2500000000 forget a name after 0.3 to 2 s, and stop a paused node's clock. They caught each of three planted bugs within ten seeds: no horizon,
a known name that is trusted, and a forged stamp that is believed.
