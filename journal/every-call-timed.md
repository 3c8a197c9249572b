# Every call, timed through every interface

**The problem.** Nothing compared HTTP, gRPC, the three clients and the command line on the same calls. [`time_calls.py`](../testing/interop/time_calls.py) now does, on a bare `meridian start`.

## The gaps

Medians of three calls, in ms, in development builds on a busy machine. Only the large differences mean much.

| | before | after | the cause |
|---|---|---|---|
| one plain write, through HTTP, gRPC or a client | 17 to 21 | 4 to 7 | It waited for a beat, for company in its batch, and for quiet blocks and folds. A transaction took 4. |
| a write of 1,000 attributes in Go, after that | 57 | 6, in one call | Each `Set` copied the edits before it. |
| `meridian scan` of 10,000 entities | 481 | 291 | The answer was built both as text and as a JSON tree. |
| the same in Go | 384 | 349, which is within the noise | Each value started a JSON decoder. |

Those waits [save packets](one-beat.md), and a cluster of one node sends none. So its beat is now 3 ms, with no longer wait under a light load. **Larger clusters wait as before.**
In release builds on a quiet machine, importing 500,000 rows into one node took 4.5, 4.7 and 4.9 s before, and 4.5, 4.8 and 5.2 after.

**Left.** A large answer in JSON takes two to four times as long as in protobuf. The gateway renders it twice, first to measure it, and the Go client parses it twice, first for its bookmark.

## Cores: no gain

At `peak.toml --scale 0.02`, in a development build, no function of ours had over 1% of the samples to itself. The allocator had 5.7%, B-trees 5.4% and copying 2.7%, and no one caller of those had 0.5%.
We removed two searches from the log's index (0.8%), and a few allocations from a hub's tick, a feed's splice and a get. They were not timed one by one.

Together they gained nothing that we could measure. At `--scale 0.3 --data-scale 0.005`, for 12 s, alternating release builds took 17.9, 17.4 and 16.6 cores before, and 17.6, 17.4 and 17.3 after.
The host took cores from the run of 16.6. Cold p99 was over 300 ms in all six.

One allocation in 199 was traced before those changes, at two rates of each call. The places whose count rose by over half made 14 for each added write, 29 for a get, and 213 for a transaction with its read.
A higher rate also brought more rounds, which that last figure includes; [it was 143](flat-transactions.md) by a like method. The aims are 10, 10 and 50.

In three runs on 32 quiet cores, the certifier's benchmark judged 289,000, 297,000 and 338,000 transactions a second in its case of 40,000.
9,000 idle watches cost a node 0.25, 0.26 and 0.24 cores, and took a commit's p99 from 3.6, 3.2 and 2.8 ms to 6.2, 5.7 and 5.0.

## A second timing

These are medians of three calls, in ms, in a development build on a busy machine. The small calls took 0.2 to 25 ms through every library, as noise allowed. The large ones still differ by their encoding.

| | HTTP | gRPC | command | Go | Java | Python | Rust |
|---|---|---|---|---|---|---|---|
| read 1,000 entities | 33 | 10 | 45 | 43 | 57 | 40 | 15 |
| scan 10,000 entities | 311 | 111 | 326 | **513** | 298 | 356 | 109 |
| 10,000 changes of a history | 215 | 85 | 165 | 297 | 313 | 279 | 106 |
| 10,000 past entries of a watch | 214 | 55 | 238 | 301 | 203 | 194 | 66 |
| write 1,000 entities | 49 | 72 | 221 | 86 | 164 | 54 | 37 |

The worst gap was Go's large pages. It now reads the bookmark from the end of a large answer, and parses the page once. Decoding such a page took 272, 279 and 290 ms before, and 197, 213 and 245 after.
The gateway still renders a large JSON answer twice.
