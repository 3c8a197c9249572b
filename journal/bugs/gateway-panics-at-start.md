# A valid write stopped a node that was starting

## How it showed

An independent review restarted a node of a rebuilt region under `regional` writes of an indexed attribute. It panicked at the 5th and at the 54th start, with "cannot convert float seconds to Duration".

## Cause

Index credit has a rate of zero until the gateway's first tick. A hub's first message named a new epoch, which refused the queued write, and the hint for its retry divided by that rate.

## Fix

Every conversion from a float goes through [`durations`](../../crates/model/src/durations.rs), which saturates, and a lint bans the standard ones. The crates that do IO had opted out of that whole lint, so they now have a list of their own.

## Test

`a_write_that_waits_for_index_credit_can_be_refused_before_the_first_tick`, in `crates/roles/tests/gateway/starting.rs`.
