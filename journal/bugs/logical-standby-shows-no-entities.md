# A new logical subscriber showed no entities

## How it showed
An independent test of the clients and connectors found it. During its first copy, `entities` gave 0 rows of 100,000 at a valid position.

## Cause
A subscription copies each table by itself. `shards` was soon following the publisher, while `versions` was still empty.

## Fix
The views of entities refuse while a subscription has either table, and the two are not both ready. The check is in `whole_position()`, since replacing the view `progress` in an older schema would wait for its readers.

## Test
`testing/interop/test_postgres_views.py`, `test_a_logical_subscriber_refuses_until_it_has_both_tables`.

## Cost
One look in `pg_subscription_rel` for each call. A subscriber's `progress` may show a position while its other views refuse. One whose schema came from 0.2.0 lacks the check.
