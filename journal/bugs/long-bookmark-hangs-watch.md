# After many calls at once, a watch never connected

## How it showed
An independent test of the clients made 200 writes at once behind nginx. A Go or Python watch then neither connected nor failed.

## Cause
Those clients keep a bookmark of about 90 bytes for each call that overlapped, and for each watch. All went in the URL, which nginx refuses past 8 KB, and the same URL was tried for ever.

## Fix
If the bookmarks pass 2,000 bytes, the watch first makes a read, which sends them in its body, and opens with the one in the answer. The Rust client joins its bookmarks itself.

## Test
`test_a_watch_opens_behind_a_proxy_after_many_calls_at_once`, in `testing/interop/test_scenarios.py`. All three clients run it.

## Cost
One more read before such a watch opens, so it needs a key-value shard to answer.
