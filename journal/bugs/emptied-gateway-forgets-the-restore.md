# An emptied gateway ran a request from before a restore a second time

## How it showed
An independent test of the operator's tools founded a cluster from a file that names no edition, restored a backup into it, and replaced one node's disk. That node's gateway acked a resend that had run before the backup, and so undid a later write.

## Cause
A gateway fetches the former log, with its ids and gaps, only under edition 2. An emptied node has the cluster file's edition until it hears of the log's configuration, and its gateway served meanwhile.

## Fix
In a restored cluster, a gateway takes edition 1 to mean that there is no former log only once a hub has confirmed its configuration, through a time after the restore. Until then calls wait, as they do for the former log itself.
The other uses of the edition only choose what a node writes, and an earlier one is safe for that.

## Test
`a_restored_clusters_gateway_goes_by_edition_1_only_once_the_hubs_confirm_it`, in `crates/roles/tests/gateway/stamps.rs`.

## Cost
In a restored cluster that still writes edition 1, a gateway that has just started holds its calls until the next poll, for a second at most.
