# An unknown outcome was forgotten with most of its quota free

## How it showed

With a default token, [the audit](../audit.md)'s clients got 321 `too_old`s, the first after 193 s, and 54 unknown outcomes could never be settled. Some were only 75 ids old.
Promise 8 allows that, but promise 9 says that an unknown outcome can be settled. The audit's token was given 92 MiB to get past it.

## Cause

Once a holder had used an eighth of its quota, 2 MiB, each of its clients that settles nothing was cut to its latest 64 ids at once. It had to start so early because only a client's own request could drop its ids,
so whatever a silent client had was lost to the others for 35 minutes.

## Fix

The table now [takes such room back](../../crates/replication/src/dedup/reclaim.rs) when it is wanted, from the clients that have most. So a holder keeps every id until it has used three quarters of its quota, or 14 MiB,
and past that its clients lose only their oldest. Those old ids no longer count against large outcomes. What all holders keep beyond their eighths is at most 28 MiB.

The audit's token has the default quota again.

## What is left

A holder whose clients leave about 400,000 ids unsettled still loses the oldest. One unknown outcome that a library keeps does that, since `settled_below` cannot pass it. At 1,000 requests a second it takes six minutes.

The table is finite, so the only other course is to refuse the holder's new requests. That would stop every client that never settles for as long as it runs, since its ids have no dates. `too_old` runs nothing twice, and a watch shows whether the id committed.

## Test

In `crates/replication/tests/dedup.rs`: `an_unsettled_id_is_kept_while_its_token_has_room`, and the three after it. `an_unknown_outcome_is_kept_however_many_requests_follow_it` is expected to fail.

## Cost

A default token's clients can hold 13.5 MiB of each table and its checkpoints, where they held 2. Taking room back is a pass over that holder's clients. The `checkpoints` format changes.

## Closed by stamps

The sections above describe the time before [stamps](../stamps.md). `too_old` now says from which position to look, and `find_in_stream` and the command line look there. Tests: `an_unknown_outcome_that_is_crowded_out_can_never_run_again`, and `a_forgotten_outcome_is_found_in_the_stream` in each client.
