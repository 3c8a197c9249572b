# What the certifier remembers

**The problem.** The certifier cannot remember 420 million entities, and all nine judges must forget
at exactly the same point, or they will expire different transactions.

**Options.** The starting design kept the last W positions. That is simple, but an entry can be
anything from 60 bytes to 2 MiB, so it bounds no memory; and on a quiet cluster it is days of log that
can never be trimmed. A window in wall-clock time is not the same on two machines.

**Chosen.** The horizon is the last fold that is more than 5 s of *log time* or 384 MiB behind (128 MiB
for each stripe, if there are fewer than three: [memory.md](memory.md)). Both
are read from the folds. Log time is the sum of intervals measured by the merger's leaders on their
monotonic clocks, capped at 10 s a fold. Setting a machine's date changes nothing, and log time can
only run slow, which keeps request ids for longer, never shorter.

**Older reads** are re-checked by the gateway against versions in the key-value store, and the
transaction is logged with what was found. It is logged even when it is doomed, because only the
judge knows whether it is the resend of one that committed.

**Screens keep two windows.** Rulings are synced lazily, so a judge can come back from a crash behind
its screens. It never rules more than one window past what it has synced, so they can always answer it.

**A fold has an allowance.** The window bounds what is remembered, but not what is found: a read of
fifty bytes can be rejected with megabytes of values, and a fold holds thousands of reads. Every judge
would run out of memory on that fold, and again after each restart. Leaving values out would make a
rejection lie. So a screen may copy 8 MiB for a fold and the judge 32 MiB, and a transaction that needs
more than is left is *deferred*: it takes a position, has no effect, and its gateway sends it again.
One that never fits expires. *Superseded by [a budget for each transaction](transaction-budgets.md).*

**Only transactions remove entities.** A plain removal would have to either erase `transactional`
attributes, so that a late backlog could undo an assignment, or leave them behind. Forbidding it also
means that a transaction that reads only such attributes needs no screen.

**The import takes position 1.** It goes through the log, so it cannot race with a write, every shard
meets it at the same point, and a wiped shard that replays its feed builds its share again.
