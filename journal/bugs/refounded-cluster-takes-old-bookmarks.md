# refounded-cluster-takes-old-bookmarks

## How it showed

Every node came up on an empty folder, and the cluster was founded again from the same file. It took the old log's bookmarks, and answered as if their writes had never been made.
When one of the real disks was mounted again, its whole region stopped.

## Cause

The cluster's id is the file's alone. Nothing told one founding from another, so an old disk, with its later terms and longer logs, was also taken for a member of the new groups.

## Fix

The merger's first leader draws a `LogId`, which every fold and every mark repeats.

- Bookmarks and page tokens carry it. A gateway answers `invalid` to one of another founding. Bookmarks of two foundings cannot be joined.
- Every message between roles carries its sender's, and the host delivers none from another founding (`Role::hears`), but for those that compare logs. So an old disk
  casts no vote and feeds nobody. It finds itself outvoted, [stops as `diverged`](fork-goes-unnoticed.md), and changes nothing.
- A gateway that ran on through the second founding starts afresh once most of its hubs report it.

A bare position (`at`, or a watch's `after`) names no founding. It is checked only if the call also has a bookmark.

## Test

[`testing/sim/src/divergence.rs`](../../testing/sim/src/divergence.rs): `a_bookmark_of_an_earlier_founding_is_refused_even_by_a_gateway_that_ran_on` and
`a_machine_with_the_disk_of_an_earlier_founding_stops_and_harms_nobody`.

## Cost

Up to six bytes more in each message, bookmark and page token. New versions of the `peer`, `bookmark` and `page-token` formats.
