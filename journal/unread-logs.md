# A node drops log lines, and never waits for their reader

## The problem
A node wrote each log line on the thread that logged it. Once the pipe was full, as when a container's log driver stalls, the next line froze that thread.
The node then answered nothing, not even `/livez`, and ignored SIGTERM. Beside one restarted node of three, that stopped a region's writes.

## Options
| option | verdict |
|---|---|
| Make the descriptor non-blocking. | The flag is shared with every process that has the pipe, and a line can be cut in half. Not built. |
| An unbounded queue. | It turns a stalled reader into a full memory. Not built. |
| **`tracing-appender`'s bounded queue and thread, dropping what does not fit.** | Chosen. |

## What the library does not do
- Its guard flushes when it is dropped, but `process::exit` drops nothing. Beside a full queue the guard also prints on standard output, which may be the same stalled pipe.
  So `stdio::flush` queues an empty line, and waits up to 3 s for the thread to reach it. `main`, `halt` and the re-execution of `start` all call it.
- The standard panic report writes to standard error directly, so a panic would hang before it stopped the node. It now goes through the queue.
- A bare `start` announces itself on standard output, from the node's main thread. So that stream has a queue too.

## Cost
A line is written a moment after it is logged, so SIGKILL can lose the last few. A node that halts beside a stalled reader lives for up to 6 s more, with the failed thread stopped, as it would be on a slow machine.
