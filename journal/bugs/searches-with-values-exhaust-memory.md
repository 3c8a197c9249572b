# Searches with values ran a node out of memory

An independent test under stress found it.

**How it showed.** One read-only token sent 200 searches a second, each for 32 attributes of 1,000 hits. A node with 64 MiB for calls grew by 4 GiB in 50 s.

**Cause.** A call was charged for its request and what it had fetched, but not for its queries. Those repeat the names for each hit, and a search for each shard.
A transaction's repeated search also makes a read for each changed hit. They then waited for slots.

**Fix.** All queries pass through one function, which now charges the call for whatever they cost beyond its request, before they are queued or sent. Only one call's are built at a time.

**Test.** `the_reads_of_a_searchs_values_count` and `a_search_counts_once_for_each_shard`, in `crates/roles/tests/gateway/memory.rs`.

**Cost.** Such a search may be refused after the index has answered it. On the smallest node a token has about six of the largest in progress, as it would of reads of that size.
