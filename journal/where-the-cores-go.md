# The profile is flat because the caches are cold, so the compiler lays the code out

**The problem.** At 0.3 of the peak on one machine the nodes take about 18 cores, and the aim is 12.4. Several rounds of [cheaper calls](cold-misses.md) and [cheaper writes](cheaper-writes.md) left that unchanged.
**The aim is still not met.** A profile-guided build takes 13% fewer. The ordinary build is as it was.

## The budget

b06c94e2, `peak.toml --scale 0.3 --data-scale 0.005`, for 12 s with files in memory, on a quiet machine of 32 cores (AMD EPYC).

| threads | cores | |
|---|---|---|
| gateways | 3.8 | 30 µs for each call |
| their bulk threads | 2.9 | 27 µs more for a write or a get |
| hubs | 3.0 | they took 2.3 at a third of the load, on another machine |
| key-value stores | 2.5 | |
| stripes | 2.1 | |
| archives, streams and saves | 1.3 | about half is zstd |
| log writers | 1.3 | 0.3 to 1.0 in later runs |
| indexes, and other queries | 0.8 | |
| all | 17.7 | |

Within the two largest, from 51,600 samples at scale 0.1 on a shared machine. Figures are percent of all the nodes' time.

| | all | kernel | `memmove` | allocator | the largest function of ours |
|---|---|---|---|---|---|
| gateways | 21.8 | 4.5 | 1.2 | 1.1 | 0.3, starting a call |
| their bulk threads | 12.0 | 5.2 | 0.5 | 0.3 | 0.3, polling a session |
| hubs | 24.9 | 5.4 | 1.0 | 1.0 | 0.5, the role's step |

Over all threads the kernel has 22%, `memmove` 4.8%, the allocator 4% and checks of text 1.8%. In a smaller profile with stacks, of an overloaded run, no caller of those last three had over 0.2%.
So there was nothing to remove. What is left is what each wake-up costs: a thread runs a little of a great deal of code, and then sleeps.

## Comparing within one run

A host's load moves a run's cores by more than most changes do. But the three regions of a run take the same cores to within 3%, whatever the host does.
So we gave each region's nodes a different binary or setting, through a preloaded library that looks at `--node`. Each row is one such run at scale 0.3, in hundredths of a core for a region.

| | without | with | |
|---|---|---|---|
| the same binary, twice | 596; 570 | 587; 586 | the noise |
| **profile-guided optimisation,** twice | 596; 570 | **512; 504** | hubs −19%, gateways −16%, key-value stores −13%, bulk threads −8% |
| code in huge pages, copied; asked for in place | 573 | 593; 582 | no |
| code in huge pages, in that build | 515 | 526 | no |
| a heap of 2.5 GiB faulted in ahead, in that build | 515 | 517 | no |
| a heap that grows in huge pages | 552 | 544 | no |
| each node kept to three cores | 552 | 519 | no: its p99 was 1.8 s, on a disturbed host |
| hubs in rounds of 0.5 ms; of 1 ms (their threads) | 91 | 82; 72 | no: the median rose by 1 and 3 ms, and a chain crosses a hub for each link |
| gateways' rounds doubled, and bulk threads' | 132 and 95 | 115 and 89 | the median rose by 1.2 ms |
| key-value stores' rounds doubled, and stripes' | 84 and 69 | 73 and 64 | by 0.6 ms |

We did not check that the kernel gave the huge pages. Three runs changed every region, while the host took about two cores away, so they say less. The guided build took 14.7 cores.
With all rounds longer too, and blocks and folds 4 ms apart, it took 13.8. Blocks and folds 5 ms apart took 15.5 in the ordinary build.

## Kept: a profile-guided build

**[`tools/pgo.py`](../tools/pgo.py)** builds an instrumented binary, runs [a workload of its own](../testing/workloads/training.toml), and builds again. The profile is not committed: it is binary, and goes stale with every change.
So `cargo build --release` gains nothing. The rows above were trained on `peak.toml` itself, with another seed, at scale 0.05.
The benchmark kills its nodes, and a killed process writes no profile. LLVM's continuous mode wrote files that could not be read, so the workload stops two regions gracefully instead.

The script's own build was compared on an overloaded machine, at scale 0.03, in each region in turn. It took 66, 70 and 48 against 82, 84 and 55.
It has no HTTP or gRPC calls to train on, so we feared that those would be compiled for size. Two bare nodes took the same HTTP calls in turn, twice; gRPC was not tried.

| µs of CPU a call, on the threads that serve clients and run queries | ordinary | guided |
|---|---|---|
| a write | 271, 308 | 219, 245 |
| a read | 247, 256 | 202, 210 |
| 400 writes | 3,890, 4,780 | 4,020, 4,540 |
| a read of 400 entities | 3,590, 4,070 | 2,850, 3,810 |

The `dist` profile was not tried with it: that build alone had not ended after seven minutes.

## Not kept: rounds that stretch

Doubling the rounds would slow a light load as much as a heavy one, and a chain pays for each. With [this patch](stretched-rounds.patch) a thread's work does not count as part of its round.
So one that is a tenth busy wakes a tenth less often, and one that is half busy half as often. The last two rows of the comparison suggest at most 9% of the cores, for under 2 ms.

We could try it only on an overloaded machine, where the wait for a core already gathers a thread's work. It showed nothing there: 79, 82 and 56 against 82, 84 and 55 for a region,
and 1.21, 1.13 and 1.10 cores against 1.22, 1.09 and 1.13 for small clusters side by side. **It is the next thing to time on a quiet machine.**

## The certifier

One thread certifies 289,000 to 338,000 transactions a second, and the aim is 400,000. The release build's profile is flat too: reading proposals 19%, remembering writes 11%, evaluating 10%,
prefetching 11%, the table of ids 12%, commit batches 6%. We tried [two things](certifier-text.patch), side by side on an overloaded machine, and kept neither.

| µs of CPU a transaction, in three runs | |
|---|---|
| as it is | 3.7, 4.2, 4.3 |
| text is checked as far as the ASCII goes, and strings are cut from that | 4.0, 4.1, 4.5 |
| and keys are hashed inline, without their lengths | 3.9, 4.0, 4.1 |

**We guessed wrong** that misses of the TLB were much of the cost, with 38 MB of code under nested paging. And we expected checking text, 7% of the certifier, to halve.
