# Java said "no effect" of a request that another process had run

## How it showed

An independent test of the client libraries sent a request from Rust whose JSON passes 8 MiB, and resent it from Java with the saved id. Java threw `InvalidRequestException`. An independent review had seen the line.

## Cause

Java ended the doubt about a request that it could not encode, if this process had never sent it.

## Fix

That rule is gone. A request with the client's own id that was never sent has no doubt to end.

## Test

`test_a_saved_id_that_cannot_be_sent_stays_in_doubt` in `testing/interop/test_doubt.py`.

## Cost

None. Such a request can still be settled only from Rust or gRPC.
