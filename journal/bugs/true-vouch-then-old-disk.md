# A true `vouch`, and then one old disk, lost a commit

## Who found it
It was [known](../second-restart.md#what-it-costs), and written down as a limit. An independent test of durability showed it on real processes.

## How it showed
C was killed, and suspended. A froze, and C came back. The operator vouched for B and C, whose disks were intact, and a transaction committed. Then B came back from a snapshot, and A thawed and sponsored it.
A second truck got the same container.

## Cause
The word said one thing and did two. It said that the disks were intact. It also waived C's suspension, which is safe only if A will never sponsor again, and nobody had said so.

## Fix
They are now two commands. `Vouch` leaves suspensions alone. `Waive` goes only to a group whose suspended member must take the place of one that is silent, empty or superseded.
If a node that may run that one does not answer, `meridian vouch` tells no replica anything unless the node is named with `--stopped`.

| option | why not |
|---|---|
| Take a refused connection for the operator's word. | A firewall that rejects looks the same, while the sponsor runs on behind it. |
| Check in the command, and keep one message. | A sponsor that answers the poll can freeze before the word reaches it. |
| Let a sponsorship expire. | It would trust a clock. |

## A second bug, which the model found
The model had no waivers. With them, it lost a record although A had stopped. A sends a record to the suspended C only, and is put back. A and B replace the record.
The waiver then gives full weight to C's old ack, beside A's old one, and C commits the record that was replaced. The real replicas did the same.

So a waiver names the group's latest term, and a replica that takes it moves past that term. The search has 604,798 states and no violation, and loses a record without either rule.

## Test
- [`restoring.rs`](../../crates/cli/tests/processes/restoring.rs): `a_suspended_replica_takes_the_place_only_of_one_that_is_said_to_be_stopped`.
- [`suspended.rs`](../../crates/replication/tests/replicas/suspended.rs): `a_word_for_their_disks_lets_no_two_commit_without_a_sponsor` and `a_waiver_commits_no_record_that_the_survivors_have_replaced`.
- [The model](../../crates/replication/tests/model/mod.rs): `three_with_a_suspension_that_an_operator_waives`.

The first reproduction needs `vouch` to succeed. Going on after its refusal, it passes: nothing commits. The test on processes checks that too.

## Cost
A group that loses a survivor just as its suspended member returns needs `--stopped`, even if the survivor has plainly died. A waiver costs an election.
The command of 0.2.0 sends no waiver, and nodes of 0.2.0 still waive at any word. So [a mixed region](vouch-fails-in-a-mixed-region.md) needs the new command.
