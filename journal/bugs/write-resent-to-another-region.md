# A client whose gateways were in two regions ran a write twice

## How it showed

The documents admitted it. A client was given gateways of two regions in one list, or one address that a balancer spread over two. A plain write lost its answer,
was resent to the other region, and took effect in both.

## Cause

Only the region that a plain write first went to remembers its id. The clients took their lists on trust.

## Fix

Every answer names its region in the header `meridian-region`, and a gateway refuses a request that names another. The Python client learns a gateway's region before
its first write there, and names it in every send. The Rust client learns it as a session opens, and passes over another region's gateways for a resend.

An independent review broke that three ways, all behind one address that leads to several regions:

- The Python client asked each time for the region that had last refused it. Where a balancer took them in turn, no write ever got through. It now keeps to each for twice as many tries as the last.
- Where the balancer answered `/livez` itself, the Python client learned no region, and its first write ran twice. It now asks under `/v1/` too.
- A Rust client whose next connection led to another region kept it, and could not settle its write. It now dials again.

A second review ran a write twice in two more ways:

- The Python client's probe was turned away, as by a rate limit, and it concluded that the address names no regions. It now names the region `none` until it knows, which every gateway refuses with its own.
- `meridian write` was repeated with its `--id`, but with another `--region`. The id that it prints now has its region, and the command sends nothing elsewhere.

A proxy that removes the header, or that answers every probe itself, still hides the region. Such an address must lead to only one. A request that another process sent, and that is settled with `first_sent_at`, still goes wherever its caller sends it.

## Test

`a_write_stays_in_its_region_though_one_list_has_gateways_of_two` in `crates/client/tests/resend.rs`, and `test_a_write_stays_in_its_region_though_one_address_leads_to_two` in
`testing/interop/test_resends.py`. In the same files, `a_write_finds_its_region_again_though_one_address_leads_to_two`,
`test_a_write_gets_through_a_balancer_that_takes_the_regions_in_turn` and `test_a_write_stays_in_its_region_though_the_balancer_passes_on_no_probe`.

`test_a_write_stays_in_its_region_though_its_probe_is_turned_away`; and `a_write_that_is_repeated_in_another_region_is_not_sent` in `crates/cli/tests/calls.rs`.

`test_a_request_is_not_sent_again_after_a_sleep_during_a_probe` put its sleep in the first probe, which now comes before the first send. It sleeps in the first probe after a send instead, and still fails without the check that it is for.

## Cost

A Python client's first plain write at each gateway takes one more round trip to it.
