# Every transaction brings its own budget

**The problem.** An independent review found three faults with one cause: the log measured a transaction by its bytes.

- 180 transactions of 30 KB, each with 3,960 `add`s to a key of 512 bytes, went into one fold. Its question to a screen
  spelt the key for every attribute, and was larger than a frame. No judge could ever rule on it.
- One stale transaction of 2 MiB took a node from 41 to 1,300 MiB, because its re-check built a million conflicts and only then measured them.
- A fold's allowance was charged with `size_of`, so two builds could rule differently.

That allowance was also first come, first served. A greedy transaction spent it, the innocent ones behind it were deferred, and
the greedy one came back every 100 ms. Nothing limited the *rate* at which small transactions could write megabytes.

## One cost

[`model::cost`](../crates/model/src/cost.rs) is bytes, and 96 for each attribute that is named, written or found. Its constants are
literal, a test spells out the sums, and a lint keeps `size_of` and `capacity` out of the pure crates. The stores are exempt, since
they size their own buffers. A request may name 32,768 attributes in all, which keeps its own cost to about 5 MiB.

## Who pays for what is found

These were settled by reasoning. The others were not built.

- *Keep the fold's allowance, and reserve a part for small transactions.* The large still fight over the rest, a verdict still depends
  on its neighbours, and a fold's cost is unknown until it has been judged, so the merger and the window cannot go by it.
- *Give every transaction the most that one could need.* A fold would hold two.
- *Chosen: the proposal names its budget,* as gas limits do in some ledgers. The gateway works it out from the text and the evidence.
  Queues, blocks, folds and the window count budgets. Screens and judges charge each transaction to its own, before they spend it.
  One that needs more takes a position, has no effect, and is sent again with at least four times as much.

Any transaction may find 2 KiB more than its budget, and look through about a hundred usual writes, so usual rejections need no second
trip. A rejection with a value of 1 MiB takes three. One that would have to find, or look through, more than 8 MiB expires.
The judge's own limit on its memory is gone: what it commits is within the budgets that the window has weighed.

## Who waits

Whatever is in the log is ahead of everybody, in every region and store. So from a cost of 4 KiB a write or transaction waits *before* it.

- [A gateway](../crates/roles/src/gateway/admission/mod.rs) runs about 1 MiB of each size class at once. The rest hold no evidence, cannot go stale,
  and can be told `refused`. They do not count towards the lateness by which it detects overload.
- A leader takes 8 MiB of cost a second, shared evenly among the busy classes. That is about half of what one
  connection carried over 120 ms. From seven stripes on they share 48 MiB a second, so that three regions need over two seconds to fill the window.

Neither would do alone. A window at the gateway lets a fast cluster outrun its stores. A queue at the leader alone turns every timeout
into `unknown`. Classes go by size and not by caller, so this works with no tokens, and between two callers with the same one.
Within a class at a gateway, tokens take turns. A leader's queue is first come, first served, and short.

A fold takes 4 MiB of cost from a region, and no more regions once it has 16. A hub rules on 4 MiB in a tick, and then sees to its votes.
The largest record follows from these, and the build fails if it could outgrow a frame.

## Measured

One run each, on a machine that was busy with other work.

| | before | after |
|---|---|---|
| the review's stale transaction of 2 MiB, peak MiB of a cluster of one | 1,300 (the review's figure) | 107, from 100; it is `invalid` |
| the review's 180 transactions of `add`s, on 15 nodes with a stripe paused | no ruling ever again | 26 declined, 154 refused, and the cluster goes on |
| the question to a screen for 1,024 `add`s to a key of 512 bytes | 534,444 bytes | less than the transaction |

The [tests on real processes](../crates/cli/tests/processes/costs.rs) allow a gain of 256 MiB. The old code gained 1,247 MiB from stale reads,
766 from a burst of copies, and 368 from a burst of `add`s.

## Guessed wrong

An attribute that a search looks at was first charged 8, for 40 ns. A profile put it nearer 90, and the largest budget held a screen
for a fifth of a second. It is now charged 16, and a search has the same ceiling as what it finds.

Calls under 16 KiB were at first not held at all. With 2,048 of them in flight, others waited for up to 2.8 s. Holding them only at
the gateway was not enough, since a regional ack comes too soon to slow anybody. The benchmark's requests cost under 2 KiB.

## Weak

- The rate is a constant, and does not grow with the machines. A load made of heavy writes gets 8 MiB a second for each stripe and region.
- A transaction with tens of thousands of `add`s is the dearest for its cost. Three regions full of them keep a good part of each hub's thread busy.
- A flood of requests under 4 KiB is left to [flow control](flow-control.md).
  Such writes can also hold more new words than an index keeps up with.
- A transaction that turns out to be over its budget has been sent. If too many of its size are waiting, it ends as `unknown` and not `refused`.
- Long text is charged 16 times, by its length and not by its words. A copy that has grown since its evidence is not charged so.
