# A call's cost is cold memory

**The problem.** At a quarter of peak, the generator and the gateways' threads together took more of the machine
than all the other roles on the path of a write. A call cost about 40 µs at each end.

The profile was flat but for `malloc` and `memmove`, and 87% of the samples in `malloc` were on the one load that
follows its free list. With 10,000 connections that each make ten calls a second, everything that a call touches
has left the cache since the last. So what counts is how many places it touches, and not instructions.

## What was changed
- **The Rust client sends the model's own encoding.** Protobuf made a string for every name and value, on both
  sides, and a bookmark crossed in hexadecimal. A write's changes now cross as the bytes that they are, and a
  frame is decoded where it was read. gRPC is as it was. The cost is that this client and its gateway must speak
  the same `meridian-session` version. Hand-written protobuf would not have that cost, but would be a second
  codec for every message; it was not built.
- **Each load thread keeps its own time,** in rounds of 0.15 ms, with its own tally. A pacer thread used to wake
  them through channels, every 0.2 ms, into rounds of 0.4. Each draws the whole schedule and keeps its part, so a
  seed means the same load on any number of threads or machines.
- **An operation goes to the task that has just finished one,** and not to a new task.

## Measured
`peak.toml` at scale 0.07 (27,400 operations a second), as CPU samples over six seconds. One run each, at idle
priority, on a shared machine whose load average was 40 to 50.

| µs for each operation | load threads | gateway's thread |
|---|---|---|
| before | 43 | 52 |
| frames, and no pacer | 34 | 38 |

Starts were then 0.22 and 0.24 ms late at the median, in two runs. Their tail, 14 and 143 ms at p99, came from a
machine with no core to spare, and must be measured again on a quiet one.

Reusing tasks was measured with both builds running at once, at a load average over 100: 47 against 45 µs. In two
other pairs, so starved that most operations were never sent, it saved 10% and 28%. That is weak evidence.

What remains is 40 to 47% kernel: one send and one receive at each end, on a connection of its own. Nothing
in the rest is above 6%.

## The operations that got no answer
Some 70 in every 15 s at scale 0.1. The report now names their kinds: in two runs at scale 0.07, all 23 and all 19
were hot transactions, ending at their five-second deadline. By the workload's figures the busiest container is offered
about 20 moves a second there, and each can commit only after reading the last, a round trip or two later. All were
settled afterwards. This was before rejected transactions took turns.
