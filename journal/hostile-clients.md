# What a hostile client could still do

**The problem.** The limits in [docs/operations/security.md](../docs/operations/security.md) had been tested only by whoever wrote them. A second
reading went through every door, and wrote a failing test for each hole before closing it. It found no way to read or
write outside a token's prefixes, to use another holder's ids, or to pose as a node. It found these.

| who | did what | and then |
|---|---|---|
| anybody, with no token | opened more connections than the node may have files | the next save could not open one, and the node stopped |
| a reader | asked for 2 MiB answers on 100 streams or sessions, and read none | a gateway with 32 MiB for calls took 200 to 1,067 MiB, by the door used |
| a reader | read one such answer on each of 100 gRPC sessions | the library's buffers kept 201 MiB for as long as those were open |
| any holder | began 100 gRPC messages of 4 MiB | 400 MiB were set aside for them |
| any holder | showed a bad token after a good one | the connection stayed, and no longer counted against it |
| a thief, once revoked | kept its sessions open | the holder's new token found no free connection |
| a reader | sent a bookmark from the far future | others' reads were sent abroad, and refused by stores whose queues it had filled |
| a writer | gave one entity 200 attributes of 1 MiB | the key-value store gathered all of it, to read it or to make one row of it |
| a writer | gave one entity a million attributes | it kept all their names in memory, to read one of them or to sweep |

## Unread answers

These were settled by reasoning. The other options were not built, so they have no numbers.

- *A limit for each connection.* It must fit one answer of 16 MiB, and a holder has a thousand connections.
- *Charge them to the gateway, and no more.* A few dozen subscribers that had stalled would then have had all its room,
  and a slow subscriber must slow nobody else.
- *Close any connection that stalls.* That ends watches that were only paused, on a gateway with memory to spare.
- *Chosen: charge them, keep a quarter of the room for calls, and close the stalled only when an answer finds no room.*
  The charge travels inside the bytes, so it ends exactly when the server lets go of them.

A rejection that finds no room becomes `unknown` and not `refused`, since it has a place in the log.

## Guessed wrong

Half of the memory tests passed on the code that they were written to fail on. Each took its first reading of the heap while
the last test's connections were still being freed. They now take turns with their whole runtimes.

## Left as it is

The port for nodes gives each stranger 2 s, and takes 1,024 at a time. Closing the oldest, as the port for clients does,
would also close real nodes when a thousand of them start at once.
