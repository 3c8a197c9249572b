# A gateway that restarted beside stale hubs could run a resend again

**Found by** an independent reading of [the fix for paused gateways](paused-gateway-misses-the-restore.md).

**How it showed.** In a gateway's test. It heard one hub that had yet to reach the restore, and let a `regional` write with no stamp through once that hub was cut off or had stood still for a second.

**Cause.** A hub that shows an empty log may be in a new cluster, or behind in a restored one. Time does not tell which.

**Fix.** While the log seems empty, such an id waits until the gateway has had one of two proofs since it started. After that, `restore` waits for the gateway itself.

| proof | why it holds |
|---|---|
| An open hub shows an empty log. | It is current. |
| Most hubs are cut off, show an empty log, and name a sequencer; and the region was never rebuilt. | `restore` now waits for most hubs of each region. A region that was put back has no sequencer until it reaches the others. |

The first alone would be simpler. But a gateway that restarts in a new cluster's cut-off region could then take no such write.

**Test.** `an_id_with_no_stamp_waits_while_hubs_that_show_an_empty_log_may_have_missed_a_restore`, in `crates/roles/tests/gateway/stamps.rs`.

**Cost.** `restore` exits with 1 while most hubs of a region have not heard of it. While the log has no entry at all, a gateway that has just started holds ids with no stamp for as long as its region is behind, or is both rebuilt and cut off.
