# `status` says Healthy while the console says that disks are slow

## Who found it
An independent test of the console.

## How it showed
With 400 ms added to each of west's syncs, the median verdict took 1,250 ms. The console said that west's disks were slow, and `status` said `Healthy`. At 800 ms both reported it.

## Cause
The console compares two readings of the hubs' histograms, and warns once the median block takes 250 ms to replicate. `status` reads once, and knows only of single syncs that a node has found slow.

## Not fixed
A second reading would add a second to every `status`. A lower threshold for single syncs would call a merely busy disk a problem, and scripts wait for `healthy`. A node should report its own recent median, for both to use.

## Test
Expected to fail: [`status_names_the_slow_disks_that_the_console_does`](../../crates/admin/tests/scale/advice.rs).
