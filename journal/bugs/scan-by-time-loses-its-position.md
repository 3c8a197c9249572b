# A scan by time ends when that time passes the retention

## How it showed
An independent attempt to break the clients' fixes paged a scan with `at_time` under a short retention. It got `too_old`, though its position was held.

## Cause
[The new token](scan-token-fits-another-question.md) asked for each page by its time, so that the next token could take the time from the call. It was never released.

## Fix
Later pages ask by position, and the question is passed on beside the call.

## Test
`crates/model/src/scan_cursor.rs`, `a_later_page_goes_by_its_position_since_its_time_may_be_forgotten`. It was written with the fix; the fault was seen on real processes.

## Cost
None.
