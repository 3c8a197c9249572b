# A step of the date stalls a region

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
A forward step of 5 s or more counts as a restart, since a machine that is resumed from a snapshot shows one. Dates that stepped twice a second [stalled regions](../check-of-the-right-answers.md) for up to 8.2 s.

## Not fixed yet
Ignoring the step would let a resumed machine vote from an old state. Its clocks read just the same in both cases, so only another sign can tell them apart.
A hypervisor's generation id is one, but not every hypervisor has it, so its silence proves nothing. None has been built.

## Test
`two_regions_go_on_after_a_jump_of_the_date`, in [`clocks.rs`](../../crates/cli/tests/processes/clocks.rs), is expected to fail.
