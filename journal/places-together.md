# Taking a call's places together

Calls that held a place at one shard while they queued at another [waited for each other](bugs/reads-deadlock-in-admission.md). These ways out were weighed by reading, and only the last was built.

| option | why not |
|---|---|
| Take the places in a fixed order. | There is no circle, but waiting calls still keep places idle, so one slow shard closes the others. |
| At its turn a call takes all or nothing, and otherwise moves to the queue of what it lacks. | Under load every shard is full at once. Each freed place would move a whole queue, and a search, which needs every shard, would starve. |
| The head of a queue waits there until all its shards are free. | It holds up the calls behind it that do not need the slow shard. |
| The oldest call that has been turned back reserves a place at each shard. | It ends the starvation, but whole queues still move. |
| **One turn, at the fullest shard, with a bounded overdraft at the others.** | Chosen. A freed place admits one call, in constant time. |

An overdrawn shard is the fullest, so new calls queue there, and the overdraft ends by itself. In `places.rs`, a call for eight shards behind 4,000 others waited for 17,627 before, and waits for at most 4,100 now.

Rates are still paid one at a time. A token that is spent keeps nobody waiting for its owner, and a very large call must save up in each line in turn.
