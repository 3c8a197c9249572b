# A snapshot starts over whenever its stream breaks

## How it showed
An independent test of the clients read a page every 5 s behind nginx. A snapshot of 200 pages started again after 77, each time.

## Cause
The gateway fills the proxy's buffers, and the proxy seems then to time out. `/v1/watch` can resume only after a whole snapshot, so Python and Go ask for a new one. Rust pages by scans, and resumes.

## Not fixed yet
No fix has been built. Paging by `/v1/scan` in the clients covers only watches by prefix. To cover all, `/v1/watch` needs a position and a last key to resume at, and a way on once that position has expired.

## Test
Expected to fail: `test_a_snapshot_goes_on_where_its_stream_broke`, in `testing/interop/test_watches.py`.
