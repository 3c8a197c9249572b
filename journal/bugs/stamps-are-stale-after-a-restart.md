# A stamp that is given just after a restart is already old

## How it showed
An independent test of the stores saw 11 transactions get `too_old` after restarts, with stamps of seconds before. On a lone node of 0.2.0, the first stamp after a kill was before the last acked position in seven restarts of seven.

## Cause
A gateway gives stamps once any hub has spoken, and a hub that is starting reports how far it has replayed. If a table has forgotten an id with a later stamp, the new one is `too_old`. Nothing runs, so no answer is wrong. The libraries take a newer stamp, unless an HTTP proxy is in the way.

## Fix
Not fixed yet. `/v1/stamp` cannot simply wait for the region to open: one that has restarted whole while another is out of reach stays `starting`, and its `regional` writes need stamps. A hub should say when it has replayed its own disk.

## Test
`crates/roles/tests/gateway/starting.rs`, `a_stamp_is_not_taken_from_a_hub_that_is_still_replaying`, is expected to fail.

## Cost
None yet.
