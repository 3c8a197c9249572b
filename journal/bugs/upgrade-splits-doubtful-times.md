# Regions refused different times for ever after an upgrade

## Who found it
An independent test of replicas that compute different results from one log.

## How it showed
The date was set back by 8 s while only west had been upgraded. Afterwards two regions refused `at_time` for all earlier history, and west answered it.

## Cause
The doubtful times are a function of the folds, and that function changed between the releases. Each hub then kept its own result in its checkpoint.

## Fix
The function again doubts what 0.3.0 did in that case ([the rule](../dates-that-are-put-right.md)). And from edition 4 a hub that doubts any time for good tells the others at each checkpoint, so they all come to refuse the union. That also mends clusters whose hubs already differ.

## Test
[`doubtful_times/tests.rs`](../../crates/log/src/doubtful_times/tests.rs): `a_date_that_was_ahead_from_the_start_puts_all_earlier_times_in_doubt`. [`wrong_dates.rs`](../../testing/sim/src/wrong_dates.rs): `a_time_that_one_hub_doubts_is_soon_refused_in_every_region`.

## Cost
One new message, which a cluster with no doubts never sends.
