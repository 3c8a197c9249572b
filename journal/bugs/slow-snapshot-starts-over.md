# A snapshot starts over whenever its stream breaks

## How it showed
An independent test of the clients read a page every 5 s behind nginx. A snapshot of 200 pages started again after 77, each time.

## Cause
The gateway fills the proxy's buffers, and the proxy seems then to time out. `/v1/watch` can resume only after a whole snapshot, so Python and Go ask for a new one. Rust pages by scans, and resumes.

## Fix
Each snapshot event already had a scan's `next_page`. `/v1/watch` now takes that as `page`, for any filter, and Python and Go send it with that event's bookmark. If the position has expired, or the gateway is of 0.2.0, they start over as before, and say so with `first`.

## Test
`test_a_snapshot_goes_on_where_its_stream_broke`, in `testing/interop/test_scenarios.py`.

## Cost
One more parameter. The `Watch` of gRPC, which no library uses, still starts over.
