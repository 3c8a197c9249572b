# Without tokens, one caller can fill a node

## How it showed

The documents admitted it, and an independent review argued it. In a cluster without tokens, one caller can take all of a node's connections, or all its memory for small calls or HTTP/2 streams, for as long as it likes.
In any cluster, a flood of handshakes delays new clients at the flood's own address.

## Cause

Those are shared out by holder, and such callers are all one.

## Not fixed

No fix was built. A share for each address would help only callers at other addresses, and would halve what a node takes through a proxy, or from its own machine, which is all that a plain node listens to unless it is told otherwise.
Anybody who can reach such a node may also remove all its data. Tokens are the remedy for both.

## Test

`one_callers_connections_keep_no_other_out`, in `crates/server/tests/addresses.rs`, is expected to fail.

## Cost

None.
