# A cut-off region runs out of room for new clients' ids

## How it showed

A region that is cut off forgets no request ids. Once a stripe has some 400,000 client names, or a token its quota of
them, writes under a new name are refused. Known names, and writes with no id, go on.

## Cause

Ids grow old only as fast as clocks in two regions agree, so that one region's racing clocks cannot make a resend run
twice ([why](../request-ids.md#a-clock-that-races)). A cut-off region hears no other clocks, and its table is in memory.

## Fix, in part

Going by the region's own clocks would trade a refusal for a wrong answer, so the ids must be kept. But those clocks may say whose room an id takes.
A client that has been silent for 37 minutes by them, and that the log's time has not yet dropped, no longer counts against its token's quota.
The room is lent from the part of the table that no holder's quota claims, in equal shares. It lasts until the ids are dropped, 35 minutes after the cut.
So one default token can have some 260,000 names where it had 43,000, and one of two 130,000. Nothing is forgotten sooner, whatever the clocks do.

## Not fixed yet

That only moves the limit, since the table is still in memory. There is nothing to lend without tokens, or among six default ones. A replica that restarts
lends nothing for 37 minutes, since it does not save when it last heard each client.

The design for the rest is to keep them on disk: move sessions that have been silent for half an hour, by the leaders' own time,
into sorted runs beside the tape, with a filter in memory, and count those against the log's budget. Dedup snapshots
would have to carry the runs.

Three smaller changes were worked through, and none is a fix:

- *Keep only a hash of a silent client's name, and its last sequence.* That holds sixteen times as many, and nothing runs twice. But under racing
  clocks a resend within the half hour would get `too_old`, and not its first outcome, against promise 8.
- *Pack silent sessions, losing nothing.* About six times as many fit, and quotas would be charged by the leaders' own time, which may race.
- *Read them back from the batches,* which a cut-off region never trims. But those are trimmed soon after it rejoins, when the ids still have half an
  hour to go, so all of them would come back into memory at once.

## Test

`crates/log/tests/stripe.rs`: `in_a_cut_off_region_clients_that_have_gone_use_up_no_quota_and_are_still_remembered`. Expected to fail:
`a_cut_off_region_takes_more_clients_than_its_table_holds`.

## Cost

Eight bytes for each client, and one more pass over a nearly full table each minute. A holder that is borrowing is shown as over its quota, and its clients keep only their latest 64 ids.
Tokens that are first used in a long cut may find the table's room lent out, but for one default quota. An independent review showed that the second of them is then refused within its quota, once the first has used its own:
`and_a_second_newcomer_too`, in `crates/replication/tests/dedup.rs`, is expected to fail. The table [cannot know of such tokens](holders-fill-the-shared-table.md). The loan stays, since this takes over 300,000 names, and the bug that it eases took 43,000.

## Closed by stamps

The sections above describe the time before [stamps](../stamps.md). A stripe now forgets names to make room, and stamps rise with the region's own blocks. Loans are gone. Test: `a_cut_off_region_takes_more_clients_than_its_table_holds`.
