# A logical subscriber could lack rows in silence until an upgrade was finished

## How it showed
It was admitted in [the page on subscribers](../postgres-subscribers.md), and a review of the known bugs listed it.

## Cause
The new binary no longer unpublished replaced tables, and added the subscriber's own check only once edition 3 was written.

## Fix
A node adds the check whenever it opens the tables. It changes no row and no header, so the edition need not guard it.

## Test
[`test_postgres_subscribers.py`](../../testing/interop/test_postgres_subscribers.py): `test_a_subscriber_is_checked_before_an_upgrade_is_finished`.

## Cost
A subscriber that has not run `version_8.sql` stops when the first node with a copy is upgraded, and not at `upgrade finish`.
