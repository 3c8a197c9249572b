# A node whose date was behind took an expired token

## How it showed

[The audit](../audit.md) saw it, and excused it. Promise 22 says that a wrong clock costs only time.

## Cause

A node judged expiry by its own date alone.

## Fix

In a secured cluster every frame between nodes carries its sender's date. Each second a node takes the median of those that it has heard and its own, and refuses a token that has expired by that.
It says `refused` and not `unauthenticated`, since the others may be the ones who are wrong. One wrong peer moves nothing. A node that hears fewer than two others counts on from the last median.

An independent review found the mirror image. A node whose date was ahead called a good token `unauthenticated`, on which clients give up. If most nodes' date is over a minute short of the expiry, it now says `refused`.

A node that has never heard two others [counts on from its start](expired-token.md). One most of whose peers are as wrong as it is has nothing to go by.

## Test

`a_token_expires_by_the_date_of_most_nodes_though_this_one_is_behind`, in `crates/server/src/transport/tests.rs`; `a_node_whose_date_is_ahead_of_most_sends_a_good_token_elsewhere`, in `crates/server/tests/auth/revocation.rs`.

## Cost

Eight bytes in each frame, in version 6 of `peer`. A node most of whose peers' dates are ahead refuses tokens early, and its clients go elsewhere.
