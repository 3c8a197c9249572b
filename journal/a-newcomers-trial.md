# A newcomer's trial of the manual

The manual was accurate but too compressed to read, and nobody had followed it without knowing the code. So a model that had read only the README, the changelog and `docs/` followed it, on a release build of 8b72c17b.
Each step ran once, as processes on one machine. The binary was already built, so `cargo run` and `cargo install` were not tried. The bring-up's loop was changed to record each node's process id.

## What was tried

| step | result |
|---|---|
| the README's `curl` example and its Java example | They gave the answers that are shown. |
| the tutorial, entered at the Python prompt | It passed, in 6 s. |
| the secured bring-up of nine nodes | It worked the first time. |
| "A node is down" and "A region is destroyed" | Both ended in `Healthy`. `rebuild` took 2 s, and `verify` agreed on 12 copies. |
| the rolling upgrade from 392a65a0, with 20,000 entities and a writer on the old command line | All 98 writes were acked, and `verify` agreed. An early `upgrade finish`, `as_of` and `erase` were each refused with the reason. |
| a backup, an erasure and a purge | The purge took 347 s, most of it waiting for an index that had just been searched. The old backup's folder was then refused. |
| a restore of the old release's backup, with the list of erasures | The erased entity was absent, and its neighbour was intact. |
| the recipe for late scans, through a real cut | "delivered" stood. |

A search of the nodes' files for the erased value found nothing, but that proves nothing: it did not find a live value either.

## What got in the way

No step failed through a fault in the product.

| finding | what was done |
|---|---|
| The bring-up gives `init` no load, so it plans one stripe for good. Only the sizing page said that the number is fixed. | The bring-up says so first. |
| During the upgrade "from 0.3.0", `status` shows the old nodes as 0.2.0 and the new ones as 0.3.0. | The changelog says to go by the commit. |
| The runbook let clients be upgraded first, and the changelog said that nodes must be. | The runbook defers to the changelog, which has that as a step. |
| Some upgrade steps were only under "Added" or "Fixed": `node gather`, the set of bookmarks, the new recipe and `values_omitted`. The archive's new views and Rust's new fields had none. | They are steps, or rows of what a program can notice. |
| "Wait for its `/readyz`" gave no command, and plain `curl` fails on a secured node. | The runbook gives the command. |
| The rehearsal of a restore on `demo --empty` failed as printed, since there is no `./cluster.toml`. The restored cluster also had the demo's indexes, and not the backup's. | The page says both. |
| With a whole region down, `status` leads to "A node is down", which did not mention regions. | That entry leads on to the rebuild. |
| The tutorial printed "it may yet take effect" for a second truck on the same container, with no reassurance. It did not say that it needs a fresh demo. | It says both. |
| The runbook's entries for pages began after 230 lines of routine tasks. | They come first. |
| "Put back", "a cut", "your word", "a bare `start`", "edition" and "seeded" were used and never defined. | Most are replaced by the usual words, and the concepts page defines the rest. |
| `search --count --limit 0` prints "0 found" above "2857 in all". `status` says "No answer from every node of west". | These are left. Both are true, and scripts may match them. |

## The choices in the rewrite

- **The known issues are two pages.** One table of fifty rows, each with a link to the journal and a test, served contributors and buried users. Dropping the links would have lost what contributors need.
  So the table moved to the internals, and users have a list by symptom. The cost is that a fix must update both.
- **The promises are two pages** for the same reason. Half of that page was names of tests.
- **The changelog's older releases** keep every upgrade step, but list only the fixes of lost data and wrong answers. That took it from 68 KB to 57.
- **Whole sentences made the pages about 7% longer.** Most of the gain in reading came from splitting paragraphs into lists and tables.
