# The gateway in parts

## The problem

Shedding, connections served in the gateway's own turn and `as_of` all change the gateway, and it was one object. Seventeen of its 36 files implemented `Gateway`, and shared its 33 fields.
Every kind of call was one `Task` of 22 fields. One function, `start`, had ten callers, and 18 `unreachable!`s stood for "this kind of call cannot be here".
Each advance of the log ran `start` again for every waiting call. A write was cloned into the log's payload, and again into each message.

## The design

Each kind of call is a state machine in [`calls/`](../crates/roles/src/gateway/calls/mod.rs), over four parts that know it only by a number: `region`, `admission`, `stores` and `log`.
A part never calls back. It returns the numbers of the calls that it has news for, and the gateway delivers an event to each. A short test holds that rule, since Rust's visibility cannot hold it between sibling modules.

| question | chosen | not chosen, and why |
|---|---|---|
| How is a machine stored? | Behind a trait, in one table. | An enum of all kinds would be as large as the largest, and need a `match` for each method. |
| Are gets, searches, histories and scans four machines? | One, with four `Question`s. A get adds a state, for its place in a chain. | Four would repeat the look-up of a time and the turn to the archive. |
| What does a step receive? | The time, its own call and the four parts, each with private fields. | They were separate arguments at first, which put every signature on seven lines. |
| Who ends a call that is out of time? | The table, by the call's phase. If the call has been submitted, the log gives the error. | Each machine could, but any of them might then say "no effect" of a call that was sent. |
| Where are the slots for costly queries? | In `stores`. | A slot is taken by a query, in the middle of a call, and only the router uses them. They belong in `admission` once they are a resource. |

**Waking.** A waiting call names what it awaits: a position, a date, a block, or any news. When the log moves, each distinct thing is tested once. A change of health, of timeline or of how the log began wakes every call.
Calls are woken in the same tick and order as before, and only the restarts that would have done nothing are left out. Those that await any news are still restarted at each advance: they are just ahead of the gateway, and wait a few milliseconds.

## How it was checked

The order of effects was kept, so a seed's trace had to stay the same. It did, for 350 seeds from 20 families.

## What it cost

| | before | after |
|---|---|---|
| files that implement `Gateway` | 17 | 2 |
| `unreachable!` for a kind of call | 17 | 0 |
| lines | 7,185 | 9,500 |

**The guess that it would be no longer was wrong.** The shared `Task` was short because every function could reach everything. Each machine now lists its own states and says how to stop each, and each part has methods where there were open fields.

Instructions were counted by callgrind, for 5,000 calls in batches of 50, given to the role by its tests' harness. They include that harness, and are from the `dev` profile with the system's allocator.

| thousands of instructions for each | write | get | transaction | get of `latest`, across 16 advances of the log |
|---|---|---|---|---|
| before | 25.0 | 19.1 | 30.5 | 59.1 |
| in parts | 25.4 | 19.6 | 31.3 | 27.0 |
| with a call and its machine in one allocation | 25.2 | 19.3 | 31.1 | 26.7 |
| with pending submissions and queries boxed | 24.5 | 18.6 | 30.4 | 25.4 |

So dividing the gateway cost 1 to 2% by itself, in copies of the permit and the events. The last row wins that back, by a change that the old code could have had too. Only the waking is a gain of the design.

## What was left: memory is still charged twice

The front end charges a call's bytes, 2 KiB more, and its unsent answer to one pool. The role charges the same bytes, and what the call fetches, to another of the same size.
No way to charge it once keeps both the limits and the behaviour. None of these was built or measured:

| option | what it changes |
|---|---|
| One of the two stops charging the request. | The other's pool can then fill as well, so a gateway holds more than it does today. |
| One pool of today's size. | Unread answers may take three quarters of it. An admitted transaction could then be refused the room for its pre-read, by a refusal that disconnects no stalled client. |
| One rule for both pools. | The front end lets a tenant with little find room for a call of any size. The role keeps up to half of its pool from large calls. Either choice refuses other calls. |

The role's half is now one ledger behind the permit. Once connections are served in the gateway's own turn, both pools are on one thread, and the second option can disconnect stalled clients from there.
