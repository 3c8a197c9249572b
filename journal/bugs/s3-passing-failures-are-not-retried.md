# Two passing failures of S3 ended a backup

## How it showed
An independent test of the connectors broke a connection in a listing's body, and answered an upload with `400 RequestTimeout`. Each time `backup` exited with 1 at once.

## Cause
The S3 library retries a request only until its headers have come, except for an object's download. It never retries a 400.

## Fix
The transport reads every answer whole, so a body that breaks off is a failed request like any other. It reports `RequestTimeout` as one too.

## Test
[`transport/tests.rs`](../../crates/stores/src/s3/transport/tests.rs): `a_request_is_repeated_if_its_answer_breaks_off_or_the_server_tires_of_waiting`.

## Cost
A download that breaks begins its part of 2 MiB again, where the library resumed it.
