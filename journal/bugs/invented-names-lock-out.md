# Invented names locked out every new client

## How it showed

In a cluster without tokens, one caller used 300,000 client names in 7 s, and stopped. Every new client was then refused for 35 minutes, and told to
come back in a second.

## Cause

All callers without a token shared one quota of request ids. The hint was a constant.

## Fix

The front end adds the caller's address (for IPv6, its /64) to a request that has no token, and that goes through the log. Each address may have 96
of the 112 MiB. If several fill it, the next 64 still have 128 KiB each, as holders do. A name is charged to the address that first used it, but is
looked up by name alone, so a resend may come from anywhere. `status` names the address. A new client that is refused is told when the longest silent
one in its quota will have been forgotten.

**Not fixed: callers at one address,** such as those on one machine or behind one proxy, **or with one token.** No fix seems possible. Each name that
was accepted must be remembered for 30 minutes, memory is finite, and nothing tells the next invented name from an honest one. Limiting the rate of
new names would refuse honest ones for as long as a flood lasts, and would also refuse a peak's 39,000 clients when they start together. A caller
with many addresses can fill the reserve too. Tokens are the remedy for both.

## Test

`crates/replication/tests/dedup.rs`, `names_invented_at_one_address_keep_out_no_other` and `a_new_client_is_told_when_there_will_be_room`;
`crates/server/tests/addresses.rs`. For the rest, `names_invented_at_one_address_keep_out_no_other_client_there` is expected to fail.

## Cost

One address can have 96 MiB, where it could have 112. Each request in the log grows by one to ten bytes before compression, and takes one more
lookup. The `records`, `checkpoints` and `peer` formats change.

## Closed by stamps

The sections above describe the time before [stamps](../stamps.md). A full quota now forgets its own longest silent names, and refuses no id that has a stamp. Test: `names_invented_at_one_address_keep_out_no_other_client_there`.
