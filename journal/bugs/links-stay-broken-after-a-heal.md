# `status` called links broken for up to 40 s after a heal

## Who found it
[Independent tests of earlier fixes](../open-leads.md).

## How it showed
After six of about 26 mended cuts, with TLS and relays, `status` called some links broken or slow for 10 to over 40 s. Calls were answered.

## Cause
Not traced. The likeliest is [the storm of dials](redials-keep-a-region-cut-off.md), which also kept connections through a relay from opening after a heal, and has been fixed since.

## No test
It did not show in the simulator. West was cut off for 8 s on eight seeds, with a machine for each replica and [noise](../../testing/sim/src/progress/noisy_fleet.rs) on all of them, and each link was mended at its own moment within a second. No replica reported a detour in the next 12 s.
So the routers let go of their detours, and the fault is likely in the sockets, which the simulator lacks. It has not been tried on processes since the dials were changed.
