# A Python follower waited for its dead gateway

## How it showed
An independent test of the clients gave a client one gateway, only watched, and killed that gateway. The watch waited, beside two good ones.

## Cause
Only the retry loop of calls asked for the list of gateways, and streams do not go through it.

## Fix
A watch asks for the list between chunks of its stream, whenever that is due, as Go's does.

## Test
`test_a_client_that_only_watches_learns_its_regions_gateways`, in `testing/interop/test_watches.py`.

## Cost
A watch pauses for one request, of at most 0.4 s, about once a minute.
