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
  codec for every message; it was not built. (Later it was, [as the only one](client-transport.md#back-to-protobuf).)
- **Each load thread keeps its own time,** in rounds of 0.15 ms, with its own tally. A pacer thread used to wake
  them through channels, every 0.2 ms, into rounds of 0.4. Each draws the whole schedule and keeps its part, so a
  seed means the same load on any number of threads or machines. (Later each drew [only its own](cold-misses.md).)
- **An operation goes to the task that has just finished one,** and not to a new task.

## Measured
`peak.toml` at scale 0.07 (27,400 operations a second), as CPU samples over six seconds. One run each, at idle
priority, on a shared machine whose load average was 40 to 50.

| µs for each operation | load threads | gateway's thread |
|---|---|---|
| before | 43 | 52 |
| frames, and no pacer | 34 | 38 |

The rest was measured at scale 0.04 (15,600 operations a second), with two builds running at once, twice each, at
a load average of 40 to 50. Reusing tasks saved little: 49.7 and 55.8 µs against 51.6 and 57.7.

| threads | round | µs for each operation | started late, p50 | p99 |
|---|---|---|---|---|
| two | **0.15 ms** | 51, 44 | 0.16, 0.19 ms | 1.0, 1.6 ms |
| two | 0.35 ms | 46, 41 | 0.28, 0.33 ms | 1.3, 2.4 ms |
| one | 0.15 ms | 37, 37 | 0.21, 0.17 ms | 3.5, 17 ms |
| one | 0.25 ms | 36, 36 | 0.27, 0.24 ms | 2.8, 5.8 ms |

A longer round saves a tenth at most, and a transaction pays for it three times. A busier thread is cheaper, but at
15,600 a second it is over half busy and its tail grows. So a thread gets at most 15,000, and rounds stay short.

What remains is 40 to 47% kernel: one send and one receive at each end, on a connection of its own. Nothing
in the rest is above 6%.

## The operations that got no answer
Some 70 in every 15 s at scale 0.1. The report now names their kinds: in two runs at scale 0.07, all 23 and all 19
were hot transactions, ending at their five-second deadline. By the workload's figures the busiest container is offered
about 20 moves a second there, and each can commit only after reading the last, a round trip or two later. All were
settled afterwards. This was before rejected transactions took turns.
