# A call that passes two queues is refused later than documented

## How it showed

Under overload a call [is refused](../docs/guide/api.md#overload) after 1.6 s, or half its timeout. In independent reviews, writes in a flood were refused after as much as 2.26 s.
Those times were taken at the client, on busy cores, so the cause below may not be all of it. A refused call has no effect, however late.

## Cause

A write may pass [three queues](../crates/roles/src/gateway/admission.rs): for index credit, for the regional window, and its own. `enqueue` starts the wait afresh in each, with up to 1.6 s, or half of the time
that is left. In the test, on a simulated clock, 1,142 of 4,000 writes with a timeout of 3 s are refused after 1.7 s or more.

## Not fixed

No fix has been built. A task could add up the time that it has spent in queues, and `enqueue` take that off the next wait. Counting from the call's start would be simpler, but would refuse at once one that had waited for its bookmark.
Either way, a call that has paid for one queue is more often refused in the next, so the tests of recovery from a flood must still pass.

## Test

`a_write_that_passes_two_queues_is_refused_as_soon_as_any_other`, in `crates/roles/tests/gateway/admission.rs`, is expected to fail.

## Cost

None.
