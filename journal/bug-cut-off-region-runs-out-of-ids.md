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

## Test

`crates/log/tests/stripe.rs`: `a_cut_off_region_forgets_the_ids_of_clients_that_have_gone`, which is expected to fail.

## Cost

None yet.
