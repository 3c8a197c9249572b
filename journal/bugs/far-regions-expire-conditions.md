# Between distant regions, a condition on a busy entity always expired

## How it showed

At round trips of 2 s, a lone transaction whose condition was always true expired each time, if its entity took 300 plain writes a second to other
attributes.

## Cause

It went over budget scanning those writes. Each resend took a round trip and kept its pre-read, so the need grew with the budget, until the pre-read
was outside the conflict window.

## Fix

With [the index by field](conditions-collapse-over-budget.md), writes to other attributes cost it nothing, and it commits on its first send.

## Test

`crates/certifier/tests/stories/busy.rs`, `a_condition_on_a_busy_entity_commits_between_distant_regions`.

## Cost

That of [the index by field](conditions-collapse-over-budget.md#cost).
