# A restore went into a cluster that lacked a transactional attribute

**Found by** an independent trial as a new user.

**How it showed.** The restore printed a warning and exited with 0. A plain write then took an occupied slot.

**Cause.** The difference was only a warning, though the list cannot be changed later.

**Fix.** The restore refuses such a cluster, unless `--not-transactional` names each attribute.

**Tests.** `test_a_cluster_that_lacks_a_transactional_attribute_is_refused`, in `testing/interop/test_erasure_lists.py`.

**Cost.** A script that drops one on purpose must say so.
