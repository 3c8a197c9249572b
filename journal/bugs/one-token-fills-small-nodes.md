# One token took all of a node's connections

## How it showed

With 257 idle connections from a token that could do nothing there, a hub answered neither `/livez` nor `status`.

## Cause

A node with no gateway takes 256 connections, and a small gateway few more, but a token's default quota is 1,000. A connection that has shown a token is never evicted.

## Fix

Whatever its quota, a holder other than an administrator must leave as many places free as it has, and a sixteenth of the node's besides. So no number of holders can fill a node.
A connection that is refused stays unauthenticated, and is evicted first.

## Test

- `crates/server/tests/auth/shares.rs`: `holders_leave_connections_for_others_whatever_their_quotas`

## Cost

A lone holder gets just under half of a node's connections, however large its `--connections`.
