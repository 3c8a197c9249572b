# CI in twenty minutes

**The problem.** From a fresh clone on 32 cores, `.ci/run` had grown from 13 minutes to 2,669 s. It repeated work, and it waited in series:

- It linked 71 integration programs, and then built the simulator again for release, which took 831 CPU s.
- The simulator's tests ran 692 seeds that the sweeps ran again. The sweeps were 19 commands in a row, and each ended with idle cores.
- Four checks that go by the clock each had the whole machine, though a test's cluster uses about half a core. The audit first built its next release.

No seed, fault or limit could be dropped, and no retry added.

## What it does now

[`xtask/src/main.rs`](../xtask/src/main.rs) has two stages. With fewer than 24 cores, the jobs of a stage take turns.

**The first stage is whatever only needs cores.** Niceness orders it. The interop tests come first, since they mostly wait for real processes. Then come the compiler, which runs
one build at a time, and the pure tests, each of which keeps to a few cores. The sweep comes last, since it divides finely and can fill whatever is left.

**The second stage goes by the clock.** Its three jobs have 16, 6 and 10 cores of their own. Their folders are in memory, except for the benchmark and the tests whose subject is the disk.

We measured CPU seconds, because the machine was shared and its load was between 100 and 280.

| part | CPU seconds | note |
|---|---|---|
| installing nextest | 254 | It is built unoptimised, beside the tests. |
| the sweep, 4,728 seeds | over 8,250 | We stopped that run before its end. Six seeds of each family had suggested 7,000, and a like sample gave 7,800 for the release build. |
| interop, 953 cases | 2,250 | This includes installing its tools. |
| processes, 556 tests | 1,200 | The 163 tests of the command used 0.47 cores each, on average. |
| disks, 39 tests | 700 | |
| the audit, three scenarios of four | 118 | It took 147 s. |

## The options

| choice | taken | not taken, and why |
|---|---|---|
| the runner | cargo-nextest, from crates.io | Our own had no timeouts, and scheduled whole programs. Nextest's binaries are on GitHub and conda-forge, which not every machine reaches. |
| the sweep's build | The one that the tests use, with overflow checks and debug assertions | A release build would have to save 831 CPU s, and would check less. We did not time the two on the same seeds. |
| the paths that a sweep must reach | They are required of the same first seeds as before | To require them of a whole family would ask less. |
| the next release | Cargo's `build-dir` shares the dependencies, and `--target-dir` keeps the binary apart | A target folder of its own would build every dependency again. |
| interop | A worker for every three cores, and a file at a time | With work stealing, tests would run out of order on a module's fixture. `test_secured.py` replaces its cluster's secrets in its last test. |
| tests of clusters | Two cores for each, in the second stage | Reserved cores during the first stage would take as many core-seconds, and would share the memory bus with the compiler. |

The longest interop file is `test_old_data.py`, with 18% of the time. If interop ever ends the first stage, split that file.

## What went wrong on the way

- `cargo run` gives xtask variables such as `CARGO_PKG_NAME`, and the build script of `ring` watches them. So each change between `cargo test` and `cargo xtask test`
  built every crate above `ring` again. xtask no longer passes them on.
- Nextest asks Cargo to build before it runs, and so would wait for the lock that clippy holds. xtask saves the list of programs once, and nextest reads that.
