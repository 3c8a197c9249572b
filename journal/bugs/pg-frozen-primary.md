# A frozen PostgreSQL primary was never left

**Seen** by an independent review. The primary was frozen, and its standby promoted. With the same URL of two hosts, `psql` moved in 3 s. The node had not after 90 s, nor after a restart. Nothing was lost.

**Cause.** The library's timeout covers only the TCP connect, and a frozen server's kernel still accepts connections and answers keepalives.

**Fix.** Each host's whole handshake has the timeout. A deadline for each statement would not do, since some rightly read a whole shard. So while a statement is unanswered, the node
asks the same host for a new connection, once in each timeout. Only silence ends the wait.

**Not fixed.** [One backend that hangs inside a statement](pg-hung-backend.md), as on a stuck disk, is waited for while the server still lets others in.

**Test.** `test_a_frozen_server_is_left_for_the_next_in_the_url`, in `testing/interop/test_postgres.py`.
