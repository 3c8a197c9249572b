# TLS to PostgreSQL is judged by OpenSSL, and is the default off this machine

## The problem
With no `sslmode`, a node never asked for TLS, while `psql` with the same URL got it. `pg_stat_ssl` showed that none of the node's sessions was encrypted.

Turning TLS on by default was not enough. The node checked certificates with rustls and webpki, which refuse three kinds that libpq's `verify-full` accepts:
a self-signed one from `openssl req -x509` (it is marked as an authority), one of version 1, and one that has its host only as the common name. PostgreSQL's own manual makes all three.
Of nine combinations of certificate, host and mode in `test_postgres_links.py`, release 0.3.0 disagreed with libpq on four.

## Options
| option | for | against |
|---|---|---|
| Keep webpki, and tell users to make new certificates | No change. | The database is often somebody else's. The easy way out would be `sslmode=disable`. |
| A verifier of our own on rustls (not built) | No new dependency. | webpki cannot parse a certificate of version 1 at all, so the chain, the dates, the names and the handshake's signature would all be checked by hand-written code. |
| OpenSSL, compiled from source with the binary (not built) | The binary stays self-contained. | Every clean build compiles OpenSSL, and needs Perl. A security fix needs a new release. |
| **The system's OpenSSL** | It is the library, with the settings, that libpq uses on that machine. The system updates it. | Building needs its headers and `pkg-config`, and running needs `libssl`. |

The last agrees with libpq on all nine. The only rule that is ours takes an IP address as a common name or a DNS name, which libpq also adds to OpenSSL's.
Links between nodes and to clients keep rustls, since Meridian issues those certificates itself.

## The modes
libpq's default, `prefer`, falls back to a plain link and checks no certificate. So off this machine the default is `verify-full`, and `prefer` and `allow` never fall back.
The address that is dialled decides, and not the host's name.

In 0.3.0, `require` and `verify-ca` checked as much as `verify-full`. A first version gave them libpq's weaker meanings, with a step in the changelog. That was taken back:
an upgrade would have stopped checking an existing URL's certificate, with no error to say so. `prefer` is the mode that encrypts and checks less.

The first upgrade step said to edit the URL. But the log holds it, and it cannot be changed without a new copy. So `PGSSLMODE` and `PGSSLROOTCERT` fill in what it leaves out.

## Addresses and time limits
The library tries a name's addresses in turn, but only times their TCP connects. Our one timeout around it ran out on the first silent address, at every attempt.
The node now looks the name up itself, and times each address's whole handshake. Readers and the watchdog then use the writer's address, where they used to look the name up again.

A seeding is one transaction, which PostgreSQL 17's `transaction_timeout` cut off at every attempt. The node's sessions now turn off all five of the server's session timeouts, unless the URL sets them.
The writer then sets its own limit of 60 s on being idle in a transaction, as before.
