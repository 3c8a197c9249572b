# An independent check of the client libraries

Somebody who wrote none of the code used the Java client, saved request ids and the smaller changes since 0.3.0 from the documents alone.
Everything ran on real processes, on one very busy machine, so no time was measured. No request ran twice, no ack was lost, and no caller was wrongly told that its call had no effect.

The faults on `meridian demo` were these, in turn, each for four seconds in every ten: `kill merger`, `cut west`, `kill east`, `pause central`, `kill gateway`, `cut east`, `power_loss west` and `kill all`. Shorter runs ended before the last ones.

## What is promised, and what the records show

| promise | how it was checked | result |
|---|---|---|
| A Java request takes effect at most once, and "no effect" is said only when that is known. | For 90 s of faults, 24 threads made every kind of write on six clients, with random interrupts, timeouts of 1 to 250 ms, and clients that were closed in mid-call. Half of the clients went through TCP proxies, which broke 2,656 connections at a random byte or delivered a request late. Each write had a key of its own, and was looked for in the stream. | The 15,319 writes that were acked ran once, and the 2,522 that were said to have no effect never ran. The 559 that stayed unknown, because their clients had been closed, ran at most once. |
| `transact` commits only what one run of its function decided. | In the same record, plain and pipelined functions raised six counters, wrote the number of their run, and sometimes threw. | No update was lost. Each commit was of the run whose value was returned, and no function that threw wrote anything. |
| A client that threads share reads its own writes, and never goes back. | 3,090 reads asked for the latest write of any thread of their client. | None missed it or went back. |
| A watch neither skips nor repeats. | Six watches were interrupted, and closed and resumed from their cursors. Another run took 37 snapshots through proxies and faults, and resumed them 37 times with new clients. | Each watch had the same 15,786 entries as one that was opened afterwards. Each snapshot equalled a scan at its position. |
| Values are exact. | About 1,000 integers, floats, bytes and odd strings were read back by `get`, `scan`, `history`, a watch and a transaction, under three keys. | All were equal. |
| A closed Java client leaves nothing behind. | Threads and descriptors were counted after the first run, which had closed hundreds of clients. | No thread of the library was left, and the process had 22 descriptors, with the proxies' nine listeners. |
| Any library can resend a request with a saved id. | In 251 uploads, the sender was killed at a random moment, and new processes of random languages and regions resent the request. At least 102 of the uploads were under faults. | Each ran once, and every answer gave its first position. |
| A forgotten id never runs again, and the stream says whether it ran. | Java's ids were forgotten through `settled_below`, and through a token's quota. | The resends were `too_old`, and `findInStream` was right for ids that had run and for ids that had not. |
| An id belongs to one request and one holder. | A different request, another holder's token and a restored cluster each got a used id, and a plain write was resent to the wrong region. | None ran. Each ended as unknown, with the cause in its message; among many writes, the different one failed as invalid. |
| A Python client serves many loops, threads and forks, and leaks no socket. | The checks had six threads of `asyncio.run`, loops that were closed by hand, double cancels, forks beside busy threads, closes in mid-call, and proxy variables, with and without TLS. | Every count was right, and no descriptor was left. A loop that is closed by hand leaves its sockets to the garbage collector. |
| The guide's set of bookmarks needs no library. | Eight threads used the guide's function against random gateways, under faults. | All 2,871 reads saw the last ack, and the set never had more than six bookmarks. |
| The recipe for late scans gives the furthest stage. | Three regions made and removed 189 scans, under faults. | All 25 shipments ended with the right status. |
| The console shows the latest snapshot, and nothing after a sign-out. | A browser looked up fresh writes from another region, and did so again in a cut. It then signed out, and let a token expire. | It showed each write, warned in the cut, and kept no value. |

`testing/interop/recorded.py` passed with Java among its callers, for seed 1 and 100 s: 26 faults, 15,697 entries and no breach. The Go guide's `go get` worked in a new module outside the checkout.

A second reading of `Delivery`, `Request`, `Call`, `Transactor` and the race test found no way to a wrong answer. The public API reads like good Java.
Inside, `Delivery` and `Call` share many mutable fields, and `Request<?>` in `UnknownOutcomeException` makes a caller cast the result of a resend.

## What was found and fixed

- Java's `transact` reported success for a function that returned a lazy iterator, whose writes had not been made. It now refuses that, as Python does.
- Java made ids with an empty name, or with `settled_below` above their own sequence. The second kind was unknown in every send, and Python and Go could not read either. They are now refused when they are made.
- A gateway answered `invalid` to a body that was cut short, as when a TCP proxy passes on half a close. A library then told its caller to fix a sound request. The answer is now `refused`, which the libraries resend.

After these fixes, the Java run was repeated on a new build. It had 2,753 broken connections, 16,445 acked writes that each ran once, 2,722 without effect that never ran, and no `invalid`.
`recorded.py` also passed on that build, for seed 2 and 60 s, with 18 faults.

## What was found and left

- A write that takes its key from an attribute can still write under `_meridian/`, as [third-edition](third-edition.md#reserved-names) says. The limits page now says so too. Plain writes, many writes, named keys in transactions and `import` all refuse the prefix.
- A saved id stays unknown for ever in a restored cluster, and the libraries' guides did not say so. They do now.
- Some text that is meant as an operator still passes as plain words: `a|b`, `"frozen fish",` with its comma, `frozen –fish` with a long dash, and `fro?en`.
- Go's `WithID` does not check that its request is unsent, where Rust's `with_id` panics. This was read, and not shown to run a request twice.
- A Java request whose outcome is unknown cannot be settled once its client has been closed, unless it has a saved id.
- A Java function that outlasts its timeout gets "no gateway answered in time", although nothing was sent.

## What was not checked

No id was left to age for six hours. No region was destroyed, and no cluster was put back under a watch. Java was not tried behind an HTTP proxy, on a release after 17, or beside other versions of its two dependencies.
The reserved prefix was not tried over gRPC, or in a Parquet file.

One check was itself wrong. The first run of the snapshots never ended, because its proxy broke one piece of 8 KB in 12, and a page had 700 KB. It was run again with one piece in 120.
A snapshot's page must cross the link whole, so a watch makes no progress over a link that never carries that much.
