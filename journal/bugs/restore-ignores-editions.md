# A restore wrote its build's edition, and not its cluster's

## How it showed
An independent review of the code. It has not been seen, since no edition has yet raised the archive's version.

## Cause
A process writes its newest edition until it is told otherwise, and only `backup` told it.

## Fix
Both commands go by the configuration that they have just polled. A restore into edition 1 leaves the [former log](../former-log.md) out of its recipe.

## Test
`test_a_cluster_is_founded_and_restored_while_its_database_is_down`, in `testing/interop/test_postgres.py`, restores into edition 1. No test covers the version of the chunks.

## Cost
Nothing.
