# A bucket is not a disk

The archive already wrote whole, immutable files through one small trait, so S3 looked like a change of address.
Three things differ.

**Failure is ordinary.** A failed disk write stops the node, and an unreadable file empties the store. With S3 the
first would let an outage stop the hubs beside the archive, and the second would discard good data. A server's error
is now a failure of its own kind: the copy drops what it has not saved, and opens again. Only the server's word that
a file is missing or short is damage.

**A request can outlive its sender.** A node is killed with a manifest on its way. Its next boot reads the old one,
and deletes the objects that this does not name. Then the new one lands, naming them. So each manifest is written
with `If-Match`, and a boot first rewrites the one that it found. That alone was not enough: an ETag is a hash of the
bytes, so the rewrite changed nothing. Each manifest now ends in random white space. A test holds a manifest back in
a proxy; without the white space it gets through. Numbered manifests would also do, but outside readers would have
to list them.

A boot that was paused, and has been replaced meanwhile, would take its successor's files for orphans. So after each
listing it asks whether the manifest is still its own, which costs one more request for each save.

A late *delete* cannot be fenced, so [no name is used twice](bugs/s3-late-delete.md).

**There is no rename.** A damaged copy cannot be moved aside, and may be the last, so it stays where it is and the
copy starts in the next numbered generation.

**The server for tests** is SeaweedFS, because pip can install it and it honours conditional writes.

**Build time.** S3 and PostgreSQL together added 79 crates, and 229 of a debug build's 1,377 CPU-seconds, on a busy
machine. Support for Unicode host names was over a quarter of that, and is pinned out; about 160 are left. Neither
crate is a dependency of the stores or the simulator.
