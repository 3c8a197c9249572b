# One lost regional ack left a client's other requests unknown for ever

## How it showed

An independent test of the clients and connectors destroyed a region that had one unmerged regional write of a client. A transaction of that client stayed unknown at every resend, in all four libraries, even after the bookmark was forgotten. So did many writes in Go and Java.

## Cause

A request keeps a second bookmark, its anchor, which says on which branch its positions are and is never forgotten. A read at a fixed position does not wait for unmerged writes, and hands them back in its bookmark, which then became the commit's anchor. Go and Java anchored many writes too. Rust stripped its anchor, but never renewed the client's part of a commit's bookmark.

## Fix

A transaction's anchor comes only from the answer that chose its snapshot, or from a verdict. Those have waited for the client's writes. Plain writes have no anchor. Rust renews the client's part at every send. No gateway had to change.

## Test

`test_a_request_is_settled_once_a_bookmark_of_lost_writes_has_been_forgotten` in `testing/interop/test_doubt.py`, and `a_commit_is_resent_without_a_bookmark_that_the_client_has_forgotten` in `crates/client/tests/resend.rs`.

## Cost

None. A listing or a watch that was under way can still end with `invalid` after such a loss, and must be begun again.
