# `write_many` returned `TooOld` for writes that took effect

## How it showed

An independent review lost the answer to a `write_many` while the same client made 65,000 more writes. The automatic resend got `too_old`, and that was returned. Both entities were there.

## Cause

`too_old` speaks only of the send that it answers, but `write_many` let it end the doubt about an earlier one.

## Fix

As for a single write, the caller is told `Unknown`. Only settling that gives `TooOld`, and the documents say that it then means that the outcome cannot be learned.

## Test

`testing/interop/test_resends.py`: `test_many_writes_that_are_forgotten_after_a_send_in_doubt_are_unknown`.

## Cost

None.
