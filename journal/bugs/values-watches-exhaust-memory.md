# Watches with values run a node out of memory

## How it showed
An independent test of the guards opened 3,000 watches with `values` on an entity of 50 kB, and wrote to it 100 times. The node passed 4 GiB within seconds.

## Cause
Each page copied the entity for each entry, up to 4 MiB, and nothing charged for that until the gateway's turn ended. One turn finished thousands of pages.

## Fix
Each entry after the first is charged to the watch's token before it is copied, and the page ends where there is no room. A call's memory now stays charged until the host takes its reply. The same test then peaked at 212 MiB.

## Test
`the_pages_of_one_turn_stay_within_their_tokens_memory_and_are_whole_again_afterwards`, in `crates/roles/tests/gateway/values.rs`.

## Cost
A token that is short of memory gets shorter pages.
