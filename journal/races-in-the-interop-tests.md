# Races in the interop tests

## The problem

CI failed three times in `testing/interop`, each time in another test. One failure, of `test_a_follower_that_does_not_ask_fails[go]`, looked like a follower that went wrong in silence.

## How to find them

Each race is rare, so running the suite again finds few. We added one kind of delay at a time, and ran the tests under it.

| method | runs | what it found |
|---|---|---|
| The whole suite at a load of 200 to 400, with no priority | 4 | One race, in `test_cold_storage.py`. Seven other failures were of tests that ran out of time. |
| Gateways and stores stall for up to 300 ms | 30, of the follower's test | Nothing. A stalled gateway still takes the log's progress before a later call. |
| Messages to gateways and stores are up to 400 ms late, while calls are not | 30 of the follower's test, the suite once, and the newer files twice | The follower's race. With the load, it also found the two races that need a slow answer, and the broker's slow start. |
| The Python client asks for the list of gateways at once, and not after a second | the suite once | Two hooks that did not expect that request. |
| The proxies hold a call or its answer for up to 0.7 s | 3, of the files that use them | A late send that met a changed script, and the two tests under "What is left". |

## What they were

None was a fault of the product.

- **The follower had no bookmark** for the write that set up its test. Its snapshot lacked that write, so it counted that one in place of the write with an `as_of`, and stopped before it came to that. With late messages, this happened 13 times in 25. Only the Go driver failed quietly, since it took a missing entity for an empty one.
- **A client asks for the list of gateways** once it is a second old. One test's hook crashed on that request, and another counted it.
- **An answer that takes over a second is resent,** and a resent `as_of` that is invalid ends as unknown. Two tests sent such a write beside one that waited for an ack.
- **After one slow answer a client probes `/livez`.** The Kafka fault test's proxy refused that for ever.
- **A proxy sees a refusal before the node has acted on it,** so `status` was asked too early.
- **A send that its client had given up** reached a proxy whose script had changed meanwhile.

A full garbage collection also stopped a test process, and so its proxies, for 100 ms of processor time. The modules' objects are now left out of it.

## Wrong guesses

`test_python` failed once, and its output was lost. We guessed at its timeout of five seconds, at a region that had only just been healed, and at what other tests leave in the shared demo.
It passed 60 times with late messages or just after a fault, and once after all the other guides. The cause is not known.

## What is left

- Two tests in `test_closed_regions.py` failed when their proxy was silent for long enough that a client rightly gave it up. That takes 350 ms for the Rust client, and a second for the others. They have failed only with the added delay, and to allow for it would make them ask less.
- At a load of 300 with no priority, an import of the flights stayed at 1,000 rows for a minute, and ended with "it does not answer". Another took over three minutes. We did not trace either.
