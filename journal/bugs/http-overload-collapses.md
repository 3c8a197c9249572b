# A burst from HTTP callers makes a secured cluster collapse

## How it showed
An independent test of overload offered nine nodes on two cores ten times their light load, from 1,560 HTTP/1.1 callers with TLS. Commits fell from 130 a second to under 20.

## Cause
The burst made the callers' pools grow. Handshakes then took half of the nodes' time, oldest first, and calls were answered after their callers had left. Each of those cost another handshake.

## Fix
The thread for clients' handshakes has a lower priority, and [spends its time on callers who are still there](redials-outlast-a-pause.md).
