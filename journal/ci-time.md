# Checks side by side

**The problem.** From a fresh clone on 32 cores, `.ci/run` took 20 minutes, and most cores were idle for most of them. Cargo runs test programs one after
another, Python's packages were installed only after everything else, and the binary was built a second time without the tests' features.

**What we did** ([`xtask`](../xtask/src/main.rs)). One build serves the tests, the interop checks and the benchmark; a plain `cargo check` covers the binary as it ships. The
lints, the simulator and the tests of the pure crates run side by side at the lowest priority, beside the interop checks, which mostly wait for conditions. Whatever
goes by the clock still has the machine to itself. With fewer than 16 cores the checks take turns. We did not try cargo-nextest, which a fresh machine would have to install first.

One run from a fresh clone, on a quiet 32-core machine: **12 min 40 s.**

| stage | seconds |
|---|---|
| the builds, lints, pure tests, simulator and interop, together | 396 |
| tests with sockets and timers | 209 |
| tests that hold processes to a time | 86 |
| the benchmark with faults | 59 |

The first stage keeps nearly every core busy, so only less work would shorten it. Next would be PostgreSQL's contract tests, which take 59 s of the second stage and may not need quiet.
