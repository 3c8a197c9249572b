# Tests that fail now and then

A review named tests that had failed by chance, or looked as if they could. We ran them over and over on six cores of a busy machine,
often several programs at once. That is harsher than `cargo xtask test`, where each program that goes by the clock has the machine.
So few runs find only the commoner failures.

| program | runs | failed |
|---|---|---|
| cli `processes` (61 tests) | 5 | 1: the backlog, below |
| cli `bench` | 3 | 1: `machines_share_one_schedule…` |
| cli `calls`, `secured` | 2 each | 0 |
| progress, `one_region_dies_and_the_others_are_two_seconds_apart` | 8 | 1 |
| server: its unit tests, `addresses`, `auth`, `frames`, `memory` | 7 each | 0 |
| interop (104 tests) | 2 | 1: the ports, below |

## Mended

**`full_disks::a_backlog_that_reaches_its_budget…` took the first refusal to be final.** A log's budget is in proportion to its size, and is worked out once a
heartbeat. So a log that grows fast passes its old budget just before the pool is full, and then has room for one more write. In 8 of 10 runs that we watched to the end, the
267th write was refused, and was taken 50 to 143 ms later. The test failed if that moment fell between its next two calls. Such a refusal is true and may be retried, so the node stays as it is.
The test now fills the log until it has been refused for ten heartbeats, and then asserts what it did before. By itself it passed 12 times in 12, but so did the old one.

**interop's `two_ports` could take every port of the machine.** It asked the kernel for a port and tried for the next, keeping those that failed. Linux gives odd ports to `bind`
and even ones to `connect`, and a closed connection holds its port for a minute. After 14,200 connections it fails every time, with "Address already in use". It now takes its pairs from below the kernel's range, which passes in the same state.

## Left as they are

| test | why |
|---|---|
| `machines_share_one_schedule…` | It requires that every scheduled write be checked, and 123 of 1,062 were not. That run took nine times as long as usual, and most of its calls were refused or timed out, with no breach. The machine was overloaded, and the ports ran out at about that time. To excuse refusals would be less strict. |
| `one_region_dies…` | It recovered in 9.2 s of 13, but 25 calls were refused after the bound. At 11.5 s three groups in two regions changed leader within a quarter of a second, which suggests that the machine stalled; that is not proved. Its limit is promise 19's. |
| `is_unharmed`, `bad_input`, `a_lagging_store…` | They fail if a role takes 0.5 s to answer, which is the harm that they look for. |
| `hot` | Its callers wait while `status` runs, but the counter takes seconds to cool. |
| `an_idle_region…`, `a_cut_off_region…` | `status` itself polls until its probes are decided, the region is cut off, or the bound has passed. The sleep before it is a least time. |
| `costs` | The three tests gained 16, 22 and 113 MiB, of the 256 allowed. |
| `a_holder_keeps_to_its_connections_and_its_rate` | Its limit grows with the time that really passed. |
| the transport's sleeps | They pace a sender or model a link. Results are awaited, for up to 20 s. |
| interop's random sleeps | They choose a fault's moment, and stand for no event. |

## A position that no probe took

`an_idle_region_that_could_decide_nothing_is_not_called_healthy` once ended at position 2, and took that for a probe's. It assumed that the demo's import takes exactly one. But a proposal that is sent again takes a position of its own,
though it has no effect. That is the likely cause; the run's disks were gone, so it is not proved. The test now compares the positions before the fault and after it.

## A damaged log that could not pass for a torn one

`every_role_repairs_a_file_that_was_truncated_while_it_was_down` kills all of a region, and cuts one hub's log at the load's latest write. That is nearly always the log's last write, so it passes for a tear.
Once, later writes had been synced. The log was then known to be damaged, and started empty beside two restarted replicas. Such a group waits for `vouch`, as it must, and the test did not expect that.
It now vouches, but only if a log did start empty and `status` asks for it. A new case damages the logs at the load's first write, and so always needs that step. Its first form went back only a block, and once a stripe's replica was not emptied by that.

## A removed node that kept a folder

`a_machine_joins_takes_a_share…` failed in one run of twelve, and the test was right. A store that is draining no longer counts as hosted, and its folder is not yet a leftover. So when a store's move was a leaver's last,
one amendment ended that move and removed the node, and nobody told it to delete the folder. Our first guess, made by reading alone, was a silence during a deletion. That was a real gap, but not this one.
Splitting the assertion and running twelve copies at once showed the cause in a minute. The steward now goes by the node's placed roles.

## Polling took every port

`a_machine_joins_takes_a_share…` failed once more, on another machine, and its message was lost. In that run three tests in turn were given the same pair of ports, and two had waited a minute for it.
Each admin call opened a connection, which held its port for a minute after it closed, and the tests poll. After 100,000 such connections, none of 200 ports that the kernel gave had a free neighbour.
That this caused the failure is likely, and not proved. A second guess was wrong: it does no harm if the demo starts a twin of the node that the test has started.

Admin connections now close without lingering, and a new machine's two ports come from below the kernel's range.

| test | connections | most that lingered, before | after |
|---|---|---|---|
| `a_dead_worker…` | 21,000 | 7,075 | 1,239 |
| `a_machine_joins…` | 4,000 | 2,924 | 115 |
| `large_verdicts…` | 2,500 | 1,385 | 103 |

## Thirty-two clusters on one disk

cli's `processes` ran one test for each core, and nearly every test starts nine nodes. On 32 cores, about 250 threads were then waiting for a core and 700 for the disk.
So a slower machine could use up the tests' minute, which is another likely cause of the failure above. They now run one for each three cores, with the same limits.

| tests at once | the machine | failed, of 90 | seconds |
|---|---|---|---|
| 32 | beside builds and a sweep | 15, mostly at their timeouts | 233 |
| 32 | a third of its cores in other use | 0 | 125 |
| 11 | beside builds | 0 | 133 |

## A subscriber on its publisher's server

`test_a_logical_subscriber_refuses_until_it_has_both_tables` once waited five minutes for its own `ALTER TABLE`. The test was wrong: it kept the publisher and the subscriber in one PostgreSQL server.
A table's first copy locks the table, and then makes a slot, which waits for every open transaction on the publisher's server. The `ALTER TABLE` was one of those, and was waiting for the lock.
One of those waits goes through a socket, so PostgreSQL sees no deadlock. With no Meridian at all, a loop of `ALTER TABLE` hung at its second statement in one server, and ran 538 in two.
The subscriber now has a server of its own, and the assertions are the same.

## A leadership that went to and fro

`the_leader_of_a_sequencer_and_the_merger…` once failed before its fault, with "the sequencer's leadership never came to the merger's leader". Its setup asked the sequencer's leader to step down, up to 30 times.
But a leader hands over to the fittest of the others, so two hubs can pass it between them for good. The setup now asks the sequencer's leader and the merger's in turn. In 33 runs that took at most three steps. The fault and its bound are the same.

That still left the outcome to chance. `AdminCommand::HandOverTo` now names the successor, and the setup sends it once.

## An address for each test

Several of the failures above point to tests that shared the ports of 127.0.0.1, and [one race was left](bugs/stopped-demo-loses-its-ports.md). Tests held ports without listening,
or searched for two in a row, in five different ways. Linux routes all of 127.0.0.0/8 to loopback, so each test process now takes the address that its process id gives, and counts its ports from 10,000.
Nothing else binds that address, and outgoing connections come from 127.0.0.1. A random address would have collided about once in 1,400 runs, and an id cannot collide.

Two things had assumed 127.0.0.1. A secured demo's control port uses its first node's certificate, so it now listens on that node's address. A Java test reached a gateway as `localhost`, and now has a hosts file.
Tests of wildcard listeners, other programs' servers and the benchmark's own cluster still hold ports of 127.0.0.1, for as long as they need them.

With these addresses, and with their folders in memory, 556 tests of sockets and processes ran once on 20 cores while the machine's load was between 130 and 237. Only the two that met the control port failed.
That suggests that the shared disk, more than the cores, caused the 15 failures above. One run does not prove it.

## Repeating each test in its own process

A property test failed in CI, so we repeated the Rust tests that draw a seed, a salt or a hash order, or that go by the clock. The machine's load was between 80 and 480 on 24 cores.
Most such tests take under a tenth of a second, so hundreds of runs are cheap. In each case below the test was wrong and the product right.

| tests | runs of each | failed |
|---|---|---|
| the 18 other property tests | 242 to 2,000 | 0 |
| the client, server, admin, transfer, lab and API crates (417 tests, on two builds) | up to 90, and fewer of the dear ones | 4 tests, once each |
| storage (49 tests, and not those that crash at every step) | 5 to over 100 | 1 test, twice |
| storage's seven tests that crash at every step | 2 or 3 | 0 |
| the stores (450 tests) | 1 to 30 | 0, and two outlasted our own limit of 500 s |
| the nine newest tests of the command | 20 | 0 |
| the command's other tests (192) | 2 or 3 | 1 race; 7 others ran out of time at loads over 300; 1 met a newer commit than its build |
| the eight tests of progress, on eight cores of their own | 3 or 4 | 0 |
| the audit's planted breaches, each at up to 100 places in one record | 1 | 1 breach, at 1 place of 36 |

| test | cause | now |
|---|---|---|
| `changes_are_written_and_read_as_the_codec_would…` | Damage turned the first change into a valid mark, which the slow twin did not know. | The twin reads marks, and half of the cases have one. It passed 4 million cases. |
| `a_flipped_bit_before_a_torn_tail_is_no_worse` | It compared two logs. Their salts differ, so their checksums do, and so did the offsets that it flips. | It flips one log, with and without the tear. |
| `a_resend_keeps_its_stamp_at_any_age…` | A released write could be answered after the clock leapt, and so bring a fresh stamp. | It waits for that answer first. |
| `a_grpc_session_whose_socket_is_full…` | A time slice could end between its five reads, and the first answers then filled the socket. | The five are in one message. |
| `a_shard_has_no_copy_left_only_if…` | The stubs' log rose by 10,000 a second, so a node that was asked 0.1 s early seemed to lag. | The log stands still in the tests of findings. |
| `bookmarks_are_carried_handed_over_and_pruned` | A regional write was merged before its ack, whose bookmark then had no unmerged block. | It checks that such a bookmark covers the write, and starts again. |
| `a_region_with_one_machine_down_and_one_restarted…` | Its two kills had to come within half a second, or the first member was suspended and no operator was needed. | That member is frozen first, and silence takes a minute to suspend. |
| the audit's "a rejection that leaves out a write" | It was planted in the first rejection with two conflicts, and a truncated one may lack any. | It is planted where every conflict is owed. |

The causes of the third, fourth and sixth were found by reading, since each failed only once. The first five then passed 40 to 400 runs or more, the sixth 1,500 and the seventh 24.

The seven that ran out of time are left as they are. Most move or refill nodes within a minute, and the others allow an election three seconds or a write five.
We ran three of them again on eight cores of their own, and each passed 8 times in 8. The slowest, `so_does_one_that_waited_at_the_head…`, took up to 55 s there, and the part of it under a cut is allowed 60.
