# A node without TLS obeyed other pages on its machine

## How it showed

Writes with `Origin: http://localhost:3000` or `capacitor://localhost` were taken. So was a rebound host name with no dot, whose page could also read the answers.

## Cause

Any loopback origin was trusted, and a name counted as foreign only if it had a dot.

## Fix

`Origin` must be `http` or `https`, with exactly the host and port that were asked for. With no `Origin`, a request that `Sec-Fetch-Site` says is from another site is refused, except
for a link to the console's page. On loopback, the host must be an IP address, `localhost`, or the one in the cluster file.

## Test

- `crates/server/tests/auth/main.rs`: `a_plain_gateway_refuses_cross_origin_requests`

It used to assert two of these requests were taken. It now expects them to be refused, and has five more cases.

## Cost

A page on another local port can no longer send writes. A node that listens on every address cannot be called on loopback by the machine's name, unless the cluster file has it.
