# One token's full quota closed other tokens' connections

## How it showed

A steady download of 9 MB was cut off when another token filled its own quota of unread answers.

## Cause

Whenever an answer found no room, every connection with an answer older than 3 s was closed, whichever limit had been reached.

## Fix

Each holder has its own list of unsent answers. A holder that runs out loses only its own stalled connections. The others' are closed only when the whole budget has run out.

## Test

- `crates/server/tests/auth/shares.rs`: `a_holder_past_its_quota_loses_its_own_stalled_connections_and_nobody_elses`

## Cost

A large answer is entered in two lists, and not one.
