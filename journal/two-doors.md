# Two doors that an independent review found open

**A stream outlived its token.** A connection remembered only the last token that it had shown, and that was the one reviewed.
An HTTP/2 stream opened with an earlier one could make no call once that was revoked, but it stayed open, and kept one of its holder's
connections. Tests of the class found three more faults: half a call did the same; a waiting call kept its connection counted after that had
closed; and one connection with several of a holder's tokens counted several times.

| option | |
|---|---|
| one token to a connection | it breaks proxies, and clients that renew |
| close the connection when any of its tokens lapses | it ends the streams of everybody who shares it |
| end only the stream | a client that does not read, or never finishes its request, is not ended by that |
| **end the stream, and close the connection if it is still there at the next review** | chosen |

A session is ended only when it owes no answer, since `unauthenticated` says that a call had no effect. A holder's count of connections
now belongs to the connection, and not to its calls. Quotas in the front start afresh with each revocation, so a new token
need not wait for a thief's calls to time out. An expired token's connections still count until they are closed, within 10 s.

**The control port of `demo --secure` took no token.** A secret in a private file, or a Unix socket, would have kept other users out. But either
would be a second way to say who may act, and neither could be revoked. The port is now behind the same gate as a node, with the first node's
certificate. The console passes on its reader's token.

We then looked at whatever else a demo or a benchmark opens. The copy that `old_disk` takes was readable by every user, and is now private. Relays only carry
the nodes' own TLS. A plain control port already turned away other sites' pages. The port at which load machines meet is still
open to anybody who knows its greeting: they can spoil that run, but are given no way into the cluster.
