# One token within its quota blocked others' large calls

## How it showed

One token began 2,500 gRPC messages and never ended them. Another's 3 MB read and 2 MB write were refused for as long as it liked. Idle gRPC sessions that had once sent a large message did the same.

## Cause

One holder could take half of the memory for calls, and the largest calls had to leave half of it free. A gRPC message was charged for the length that it announced, with no timeout, and a
session kept its largest charge for life.

## Fix

Large calls now leave their headroom within their holder's own half. Of the whole, a holder must leave as much free as it has already, so one that has little finds room for a call of any size
beside another that has all it may, and a few holders together cannot keep out the rest.

gRPC messages are framed by the front end itself, charged for as they arrive, and released once decoded.

## Test

- `crates/server/tests/auth/shares.rs`: `a_holder_that_has_its_whole_share_keeps_out_no_large_call`, `three_holders_cannot_keep_out_a_fourth`
- `crates/server/tests/grpc.rs`: `an_idle_session_is_not_charged_for_its_earlier_messages`

## Cost

Beside a holder that has its half, the next gets a quarter, and not the other half.
