# `status` is healthy while two regions have no link

## How it showed
A trial of the console in a browser ran `fault cut_link east-central`. The console and `status` said Healthy, while east's p99 went from 52 to 132 ms.

## Cause
`status` warns of a link only when a role lists a peer as relayed, and none does when all links between two regions are down.

## Not fixed yet
No fix has been built. Hubs must also list the peers that they do not hear at all, so that `status` can name those which are up. That is a new field in their status.

## Test
Expected to fail: `test_status_warns_when_two_regions_have_no_link`, in `testing/interop/test_console.py`.
