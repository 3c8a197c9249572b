# A cut-off region runs out of room for new clients' ids

## How it showed

A region that is cut off forgets no request ids. Once a stripe has some 400,000 client names, or a token its quota of
them, writes under a new name are refused. Known names, and writes with no id, go on.

## Cause

Ids grow old only as fast as clocks in two regions agree, so that one region's racing clocks cannot make a resend run
twice ([why](request-ids.md#a-clock-that-races)). A cut-off region hears no other clocks, and its table is in memory.

## Not fixed yet

No fix has been tried. Going by the region's own clocks would trade a refusal for a wrong answer. So the ids must be kept,
and the design is to keep them on disk: move sessions that have been silent for half an hour, by the leaders' own time,
into sorted runs beside the tape, with a filter in memory, and count those against the log's budget. Dedup snapshots
would have to carry the runs.

Three smaller changes were worked through, and none is a fix:

- *Keep only a hash of a silent client's name, and its last sequence.* That holds sixteen times as many, and nothing runs twice. But under racing
  clocks a resend within the half hour would get `too_old`, and not its first outcome, against promise 8.
- *Pack silent sessions, losing nothing.* About six times as many fit, and quotas would be charged by the leaders' own time, which may race.
- *Read them back from the batches,* which a cut-off region never trims. But those are trimmed soon after it rejoins, when the ids still have half an
  hour to go, so all of them would come back into memory at once.

## Test

`crates/log/tests/stripe.rs`: `a_cut_off_region_forgets_the_ids_of_clients_that_have_gone`, which is expected to fail.

## Cost

None yet.
