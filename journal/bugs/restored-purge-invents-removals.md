# A restored purge invented removals

**Found by** an independent test of erasure.

**How it showed.** A purged backup was restored, and the archive and then the stream and the index were resharded. A watch was sent a removal where the log had a write, and a search lacked a hit. Neither had a flag.

**Cause.** Stores refuse positions before their own set's purge, and an inherited purge is in no set. Only the restored objects' log time of zero kept those rows from a replay, and a reshard of the archive lost that.

**Fix.** The gateway, which knows the inherited purge, answers `too_old` to a search or a watch from before it. That also covers stores that were already built. See [the design](../erasure-by-position.md).

**Tests.** `a_search_or_a_watch_from_before_an_inherited_purge_is_too_old`, in `crates/roles/tests/gateway/restored.rs`.

**Cost.** One comparison for each search and each poll of a watch.
