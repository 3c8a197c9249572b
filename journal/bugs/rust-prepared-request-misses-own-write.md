# A prepared Rust request missed its client's later write

## How it showed

An independent test of the client libraries prepared "take the slot if it is free", took the slot with a regional write in a cut-off region, and then sent the request. It went to another region and committed.

## Cause

`prepare` copied the bookmark. `send` renewed it only for a resend with the client's own id.

## Fix

Every send takes the client's bookmark as it is by then, with the anchor of a transaction or a watch. Another client joins its own to the preparer's. Only `with_bookmark` fixes one. The other libraries already read it at each send.

## Test

`a_request_covers_what_its_client_wrote_after_preparing_it` in `crates/client/tests/resend.rs`. `an_answer_to_an_earlier_request_does_not_uncover_a_regional_write` relied on the old copy, and now asks for it with `with_bookmark`.

## Cost

One more copy of the bookmark for each call.
