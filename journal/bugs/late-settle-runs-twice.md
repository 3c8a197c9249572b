# A request that was settled after 35 minutes ran twice

## How it showed

An independent review lost the answer to a deposit, let 37 minutes pass, and settled it. The deposit was made again.

## Cause

The cluster forgets a client that has been silent for 35 minutes, and a resend is then new. Neither client looked at the age of a request.

## Fix

A request remembers when its first send that may have run was made, by the monotonic clock and by the wall clock, since the first stops while a machine sleeps. Once either shows 30 minutes, it is not sent
again. A call that is still retrying then ends as `Unknown`, and settling it gives `TooOld`, which is documented to say nothing of its effect. A request that was only ever refused has no age.
The age is looked at again just before each send, since a machine may sleep while it waits for a connection or a probe.

The command line puts the time in the ids that it makes. A repeat with such an `--id` is held to the same rule, and exits as unknown if it settles nothing. For an id of the caller's own, and over plain HTTP, the caller must keep the time; the documents now say so.

## Test

`testing/interop/test_resends.py`: `test_a_request_is_not_sent_again_once_its_id_may_be_forgotten` and `test_a_request_is_not_sent_again_after_a_sleep_during_a_probe`. `crates/client/tests/resend.rs`: `a_request_is_not_sent_again_once_its_key_may_be_forgotten`.
`crates/cli/tests/calls.rs`: `a_repeat_that_settles_nothing_is_unknown_and_a_late_one_is_not_sent`.

## Cost

An outcome cannot be learned after 30 minutes, even if the cluster still has it. The same is true once the client's wall clock has jumped that far ahead.
