# `status` is healthy while two regions have no link

## How it showed
A trial of the console in a browser ran `fault cut_link east-central`. The console and `status` said Healthy, while east's p99 went from 52 to 132 ms.

## Cause
`status` warns of a link only when a role lists a peer as relayed, and none does when all links between two regions are down.

## Fix
Hubs already report their round trip to each region. `status` names a region that none of another's open hubs reaches, while both reach a third.

## Test
`test_status_warns_when_two_regions_have_no_link`, in `testing/interop/test_console.py`.

## Cost
None.
