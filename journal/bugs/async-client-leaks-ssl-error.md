# `AsyncClient` raised a raw TLS error for a transaction that committed

## How it showed

An independent review flipped a bit in the answer to a transaction. The caller got `ssl.SSLError`, and nothing to settle.

## Cause

The HTTP library lets that error through when it reads asynchronously, and the client caught only the library's own.

## Fix

Both clients take any error of the socket for a lost answer, in calls and in watches.

## Test

`testing/interop/test_resends.py`: `test_a_damaged_tls_record_is_a_lost_answer`.

## Cost

None.
