# A proxy's retry makes a library run a write twice

## How it showed
An independent test of the documented faults put nginx, with `non_idempotent`, before east and west. East took a write and fell silent. West refused the repeat, the Python client sent it again with west's stamp, and it undid a later write.

## Cause
The libraries took a refusal as proof that its send had not run. They then changed the stamp, or told the caller that there had been no effect. Behind a proxy, one send can be several. The same holds for `too_old`, and for each write of a batch.

## Fix
A refusal or `too_old` ends no doubt unless the gateway says that no HTTP proxy handled the request. The Python and Go clients send two hop-by-hop headers, and the gateway answers `meridian-direct` if both arrive. The Rust client's calls are inside a session, where no proxy can repeat one.

| other choice | why not |
|---|---|
| Doubt only a refusal from another region | A proxy for one region also repeats a write to a gateway that says that it is cut off. |
| Never change a stamp once it has been sent | No plain write could leave a region that is cut off, and `Refused` would still be false. |
| Trust only a gateway's listed address | The runbook's balancer passes TCP through, and would be doubted needlessly. So would any other name for a gateway. |
| Have the gateway mark relayed answers instead | An unmarked answer would be trusted, though a proxy may drop the mark. |

A proxy that repeats requests and also passes on hop-by-hop headers, against RFC 9110, cannot be told from a direct connection. A repeat that is `invalid` or `forbidden` is still final, and [the library sends nothing more](denied-repeat-reruns-a-transaction.md).

## Test
`testing/interop/test_scenarios.py`, `test_a_write_that_a_proxy_repeats_abroad_runs_once` and `test_a_refusal_that_a_proxy_passes_on_leaves_doubt`. The made-up gateways of other tests now send the header with their refusals.

## Cost
Behind an HTTP proxy, or with a gateway of 0.2.0, a write or transaction that is refused until its timeout ends as unknown, and a refused plain write stays in its region. Each call has about 70 more bytes of headers.
