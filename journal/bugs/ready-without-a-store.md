# A node said that it was ready though one of its stores could answer nothing

## How it showed

A single node was started without its `kv-0` folder, after its log had been trimmed. It said "ready", and reads timed out.

## Cause

An empty store agrees with any log, so it counted as well until it had been stranded for long enough to begin seeding.
After that `status` said that it was being seeded from another copy, though there was none.

## Fix

An empty store is unconfirmed until it has heard what the log holds. One that is stranded says so at once, and refuses
queries. With no sibling it is reported as `damaged`, which leads to the right part of the runbook.

## Test

`crates/stores/tests/replica/seeding.rs`: `an_empty_copy_behind_a_trimmed_log_is_never_said_to_be_well`.

## Cost

A store's activity may be `stranded`.
