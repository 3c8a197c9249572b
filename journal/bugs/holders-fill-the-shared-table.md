# Holders within their quotas can fill the table of request ids

## How it showed

The documents admitted it. One token with the largest quota, or seven default ones, could use all that the holders share, and leave every other holder 128 KiB.

## Cause

Quotas may add up to more than the table. Nothing counts the tokens that have been made.

## Fix

**In part.** No token's quota is now more than 96 MiB, so no one holder can take another's default quota.

**Several together still can.** An id must be kept for 30 minutes once it has been accepted, and the table must fit in every hub's memory, so some request has to be refused once enough holders have
filled their quotas. Holding back a share for holders that have yet to come would only refuse earlier ones within their quotas instead. A whole fix would have the authority keep a list of live tokens, and refuse to make
one that does not fit. That would limit a cluster to three default tokens beside the operator's, which is worse for most.

Two more designs were worked through, and neither keeps the promise. If each holder must leave some of the table free, the seventh is refused within its quota in place of the eighth. If each new token gets half of what has not been
promised, the thirteenth has room for 340 names for life, where now it is held to that only while 300,000 are in use.

What may be forgotten no longer fills the table: unsettled ids past an eighth of a quota [are taken back](unknown-outcome-forgotten.md) first.

## Test

In `crates/replication/tests/dedup.rs`: `no_token_has_a_quota_that_leaves_the_others_less_than_a_default_one`; and `seven_holders_at_their_quotas_leave_an_eighth_its_own`, which is expected to fail.

## Cost

The largest quota is 96 MiB, and was 112.

## Closed by stamps

The sections above describe the time before [stamps](../stamps.md). When the shared part is full, those who have most forget their oldest names, and nobody who sends stamps is refused. Test: `holders_that_fill_the_table_share_it_evenly_and_none_is_refused`.

## What is left

Names without stamps are never forgotten, so nothing can give way for them. Once they take 84 MiB, which is seven default quotas or 500,000 names, a holder that has 700 is refused any more, for good.
An independent review found that it was refused even its first. Test: `seven_holders_of_names_without_stamps_leave_an_eighth_its_quota`.

No rule inside the table ends that. A name without stamps must be kept for ever, or its late copy runs twice. The table is bounded, and the number of holders is not. So some holder is in the end refused within its quota.
The ways out are outside it, and neither was built: to refuse the token that does not fit, as above; or to keep those names on disk, where a verdict would wait for a read.

A second reader agrees. A filter of fixed size in place of the names would not help: once full, it says `too_old` of new names, which is the same refusal.
