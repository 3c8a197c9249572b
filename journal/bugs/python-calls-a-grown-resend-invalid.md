# Python called a batch invalid after it had been written

## How it showed
An independent test of the clients lost the answer to a `write_many` whose body was within a few bytes of 8 MiB. The bookmark then grew, and `settle` raised `Invalid`. It was never released.

## Cause
The body is built late, by the client that sends it. Its error was raised there, outside the retry loop that knows of earlier sends.

## Fix
Both clients hand the error to that loop, which says `Unknown` if an earlier send may have run.

## Test
`test_a_resend_that_has_grown_too_large_stays_in_doubt`, in `testing/interop/test_settling.py`.

## Cost
Such a request stays in doubt.
