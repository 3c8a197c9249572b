# The index flushes beside its applies

**The problem.** At [the whole peak](whole-peak.md) the index was 2 to 7 s behind, from 150 s into every run. That is when its first flush begins.
A flush rewrites nearly every page, and each apply did a part of it.

We had blamed only the flush's CPU time. But a flush also puts hundreds of megabytes of pages into the memtable,
faster than saves may write them, and a store with two saves' worth unsaved applies nothing.

| option | |
|---|---|
| A smaller effort for each change | Memory must then hold more changes, and a slower disk stalls it again. Not built. |
| A flush that writes its own tables, past the memtable | The engine would need a second writer, and a rule for which run is newer. Not built. |
| A flush at full speed on its own thread | While memory overflows a flush is always due, so it would rewrite the index without pause. Not built. |
| **Changes owe effort, and compaction jobs pay it, but not while a save is due** | Chosen. The room between a due save and a full memtable is left to applies. |

A job reads and rewrites pages with no lock, and takes the writer's lock only to put them. An apply still pays at once if its own changes overflowed memory,
or if enough have expired for two flushes. So a flood cannot outrun flushing for ever, and a replay, which runs no such jobs, stays within its memory.

One shard of 21 million shipments at 31,200 writes a second for 290 s, which has one flush: `cargo bench -p meridian-lab --bench stores -- index 21000000 290`.
Each pair ran side by side, in a development build, on a machine with four or more busy threads to a core.

| | in the applies | **beside them** |
|---|---|---|
| µs of CPU for a write, on the applying thread | 3.9, 4.1 | 2.5, 2.5 |
| and on the others | 0.8, 0.9 | 2.3, 2.4 |
| seconds that applies waited for saves | 5.8, 0 | 0, 0 |
| seconds behind, at the worst | 4.9, 19.7 | 2.0, 3.8 |

The last row includes the waits for a core, and we did not separate those. **So these runs do not show that the index stays within a second.**

It has not run at the whole peak. A flush still scans all the recent changes once for each million entities.

## A shard that is too large for its memory

Our first run gave the shard 256 MiB by mistake, so that half of its directory was not cached, and a write took 38 µs. Each miss opened a range, and a memtable's scan
copied the rows after the range's end, of which the first was 256 KiB of the change log. The scan now stops at the end, and that write takes 11 µs (one pair).
