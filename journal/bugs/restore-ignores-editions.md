# A restore wrote its build's edition, and not its cluster's

## How it showed
An independent review of the code. It has not been seen, since no edition has yet raised the archive's version.

## Cause
A process writes its newest edition until it is told otherwise, and only `backup` told it.

## Fix
Both commands go by the configuration that they have just polled. A restore into edition 1 [is refused](resend-runs-again-in-edition-1.md).

## Test
No test covers the version of the chunks.

## Cost
Nothing.
