# An id was forgotten with 2% of the quota used

## How it showed

The guide says that an unsettled id is forgotten early only once its holder has used an eighth of its quota. An independent review resent a write
after 70,000 later ids, with 2 MiB of 112 used, and got `too_old`.

## Cause

One client never kept more than 2 MiB, or an eighth of what was free, whatever its quota.

## Fix

Those caps now apply only once the holder has used an eighth of what it can have. That is its quota, unless holders have overfilled what they share.

A client can now have 450,000 entries, and one that came out of order would have moved megabytes of its queue. So all but its latest 16,384 are kept
in a tree.

## Test

`crates/replication/tests/dedup.rs`, `a_client_that_keeps_its_name_takes_an_eighth_at_most_and_nothing_is_forgotten_before_that`. It replaces a test
that held a client to 3 MiB, against the guide. `a_long_session_takes_ids_in_any_order_and_settles_them_in_order` covers the tree.

## Cost

One client that never settles can hold up to 14 MiB of a table and of its checkpoints, where it held 2. Entries in the tree take about twice the
memory that they are charged for. The `checkpoints` format changes.
