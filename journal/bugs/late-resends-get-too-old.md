# Outcomes that are left unsettled for minutes are forgotten

## Who found it
A replay through one table, for [spare names](../spare-names.md#what-is-left), and then a run on 72 machines.

## How it showed
In 25 minutes of the peak, 826,005 outcomes were never learned. The benchmark's resends came up to 20 minutes late, which is within the 30 of promise 8, and got `too_old`.

## Cause
An id says only that every sequence of its name below some number is settled. So a name keeps the five seconds of outcomes that followed its open request, and a client's sixteenth name keeps all of them. The token's quota fills with outcomes that nobody awaits.

## Not fixed
A request would have to name a range of settled sequences, which changes three encodings, the log's records and the checkpoints.

## Test
Expected to fail: [`unknown_outcomes_are_remembered_for_ten_minutes_though_one_comes_every_six_seconds`](../../crates/client/tests/spare_names.rs). The Rust library awaits 100 outcomes, in a real table whose quota holds 8,000.
