# Transactions are certified where they lie

**The problem.** A transaction made 247 allocations over the cluster, and cost each of nine hubs 6.6 µs, so one thread could rule on about 150,000 a second.
A profile showed three causes: decoding each proposal into owned values, keeping clones of its writes, and the table of ids.

**Options.**

| | for | against |
|---|---|---|
| A new record, with a row of hashes and offsets for each read and write | A prototype took 0.6 to 0.8 µs, without conditions, removals, budgets, quotas or turns. | A proposal grows from 307 to 370 bytes, on nine disks and between regions. Old blocks need a converter for ever. A logged hash has no secret seed, so a caller could fill one chain. |
| **Read today's bytes in place** | No stored byte changes, so old and new folds take one path. | Each hub walks the bytes, checks their text, and hashes each key. |
| Shard the certifier by key | | Whether a transaction wrote depends on its verdict, so shards would see false conflicts. |

We set out to build the first, and built the second: postcard is flat already, and what cost time was owning the values. The first was not built in the product,
so the two have not been compared on equal terms. In a profile of the second, hashing keys and names was about 2% of the certifier's time, and walking and checking the bytes about a fifth.

**Chosen.**

- The gateway encodes a command once. The sequencer checks those bytes, drops them if they are malformed, and copies them into a block.
- A certifier reads eight proposals at a time into [rows](../crates/protocol/src/flat/transaction.rs) that borrow from the block, and writes each verdict straight into its record.
- Commit batches are slices of that record.
- The [index of recent writes](../crates/certifier/src/recent/mod.rs) copies each write's encoding into an arena. Pointers into blocks would not do: a sum, a copy or an indirect
  write is in no block, and a hub that adopts verdicts has no blocks. Pointers into verdict batches would keep rejections' values alive, which the window's weight does not count.
- Cache misses are taken in rounds: the heads of all the chains, then one link of each; the slots of all the clients, then their names and entries.

**What each gained.** `cargo bench -p meridian-certifier` times a hub's work from blocks to commit batches and turns, without voting, disks or sockets. In µs a transaction:

| | at 40,000 a second | at 400,000 | at 400,000, with conditions |
|---|---|---|---|
| *the dev profile on a busy machine, one run each* | | | |
| owned values | 8.6 | 9.2 | 10.3 |
| read in place | 3.9 | 5.2 | 5.3 |
| and misses taken in rounds | 4.1 | 4.0 | 4.9 |
| *a release build on a quiet machine, three alternating runs of 4 s of log* | | | |
| owned values | 7.7, 7.1, 9.0 | 7.9, 7.9, 9.9 | 6.7, 7.3, 8.3 |
| both changes | 2.9, 3.3, 3.4 | 2.6, 3.0, 3.0 | 3.6, 3.4, 3.3 |

**So one thread takes 334,000 a second, where it took 126,000. The aim was 400,000.** The benchmark's peak memory fell from 208 to 168 MB.
The first column also pays for adding six plain writes to the filter.

Allocations were sampled in nine real nodes, at 800 and at 2,800 transactions a second. Each added transaction, with its read, made 143 over the cluster, of which about 17 were in hubs.
That was before plain writes' allocations were cut, which shares some of the rest; the largest part is the gateway's. The same method gave 356 and about 200 for the older code,
but on a machine so overloaded that screens were asked again and again; 247 is the fairer figure. A test holds a fold of 1,000 commits to under 50 allocations.

**How we know that verdicts are the same.** A [slow twin](../crates/certifier/tests/stories/twin.rs) was written first, and agreed with the old certifier on random logs, budgets
included. The hash of the old certifier's verdicts on 20 such logs is in a test. Another damages 40,000 commands: the rows accept just those that decode, and those get the twin's verdicts.

**Wrong guesses.**

- We thought that fetching the chains' heads would be enough. At 400,000 a second a chain has a link from the last 100 ms more often than not, and loading it was the hottest instruction.
- We thought that sending a stripe all of a fold's probes, when one hits the filter, would be most of what was left. It was under two allocations a transaction.

**Room for more.** Any command but a transaction is simply decoded.

**Left.** We expected 1.5 µs. The release build has not been profiled. In the dev profile the table of ids, which finds a client several times for each transaction, and the walk were the largest parts.
A rejection still makes several allocations on each hub. A fold with a hit in the filter is walked twice.
