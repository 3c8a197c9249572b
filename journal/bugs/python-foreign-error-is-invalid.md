# A proxy's timeout was reported as `Invalid`, for a transaction that committed

## How it showed

An independent review put a proxy before a gateway, which passed a transaction on and answered 504 with `{"error": {"code": 504, "message": ...}}`. The Python client raised `Invalid`.

## Cause

Any JSON of that shape was taken for a gateway's, and any code that the client did not know for `invalid`.

## Fix

An error is a gateway's only if it has one of the six codes, with the HTTP status that goes with it. Any other leaves the request in doubt, and it is sent again. So does an unknown code for one of many writes. A watch reconnects.

## Test

`testing/interop/test_resends.py`: `test_a_transaction_whose_answer_is_lost_is_settled_in_another_region`, with four foreign errors.

## Cost

None.
