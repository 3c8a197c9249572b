# Chains: many commits in each turn

**The problem.** [Turns](hot-entities.md) give a hot attribute one commit for each round trip between regions, about 15 a second. `hot.toml` offers its busiest container 200,
so a fifth of the hot transactions were refused whatever else was done.

## What a link depends on

| option | |
|---|---|
| A read that names its predecessor's id. The certifier looks up that outcome, and checks the read from its position. | Not built. It needs a new kind of read, a new outcome, a hash of the value, and outcomes that are kept after they are settled. It also shows one token another's ids. |
| The condition `equals`. | 1 equals 1.0, so a function could commit on a value that it had not seen. |
| **A condition on the very same value.** | One line in the certifier. Fingerprints, rights, budgets and all three checkers already handle conditions. |

So a link is validated by value. It commits if its value is there, whoever wrote it, and that is serializable: the function would do the same if it ran at that position.
The price is a pre-read in each hand-off, and that a read of a whole entity cannot be chained.

## Where a caller waits

At its read. Answering a *transaction* with "run again on these values" would have been a new outcome with no position, which a resend might contradict, and the function would run twice for each commit.
A read has no effect, so it can be delayed, refused or repeated freely. It takes its snapshot before it waits, so that the store is no part of a hand-off.

Regions still share the field through the log alone: one caller in each is rejected to take a place, and its turn carries the chain. Those rejections are most of the attempts above one for each commit.
We had hoped to replace part of the turns' code, and could not: callers who do not consent need all of it.
