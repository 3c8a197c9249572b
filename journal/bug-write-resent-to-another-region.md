# A client whose gateways were in two regions ran a write twice

## How it showed

The documents admitted it. A client was given gateways of two regions in one list, or one address that a balancer spread over two. A plain write lost its answer,
was resent to the other region, and took effect in both.

## Cause

Only the region that a plain write first went to remembers its id. The clients took their lists on trust.

## Fix

Every answer names its region in the header `meridian-region`, and a gateway refuses a request that names another. The Python client learns a gateway's region before
its first write there, and names it in every send. The Rust client learns it as a session opens, and passes over another region's gateways for a resend.

A request that another process sent, and that is settled with `first_sent_at`, still goes wherever its caller sends it.

## Test

`a_write_stays_in_its_region_though_one_list_has_gateways_of_two` in `crates/client/tests/resend.rs`, and `test_a_write_stays_in_its_region_though_one_address_leads_to_two` in
`testing/interop/test_resends.py`.

`test_a_request_is_not_sent_again_after_a_sleep_during_a_probe` put its sleep in the first probe, which now comes before the first send. It sleeps in the first probe after a send instead.

## Cost

A Python client's first plain write at each gateway takes one more round trip to it.
