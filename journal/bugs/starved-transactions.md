# Writers can starve some transactions

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Those who write an attribute [are not paused](../searches-in-transactions.md) for those who search it. And a transaction on several hot attributes [waits in one line only](../hot-entities.md), so it can be beaten on the others.

Turns follow each other with no gap. A transaction that reads a contended attribute and writes only others takes no turn, and pauses hold back only blind writers. So it lost every time, even on one attribute.
Two regions fought over two attributes, and a third that read the whole entity committed nothing in 17 s, against 323 and 351. Callers who also wrote one of the two did not starve.

## Fix
After eight such rejections in quick succession, the queues of all the attributes that the last one lost on *rest* together: no turn begins, and newcomers wait for entry ([`turns/mod.rs`](../../crates/certifier/src/turns/mod.rs)).
The count and the length are those of [a pause](writes-starve-readers.md). Every hub derives the rest from the verdict batches, so no message or format changes, and no verdict does.

| commits in 17 s: east and central write, and west only reads | before | now, in three seeds |
|---|---|---|
| two attributes | 323, 351; 0 | 180 to 191 each; 223 to 232 |
| one attribute | 171, 168; 0 | 94 to 109 each; 250 to 262 |
| a whole entity | 164, 175; 0 | 85 to 104 each; 253 to 260 |
| one attribute, in chains | 553, 553; 0 | 257 to 288 each; 313 to 332 |

## Not fixed yet
A search whose hits keep changing still starves. A verdict does not say what was searched for, and each write may be to another entity, so there is nothing to pause.
A rest lasts at most 800 ms and covers four attributes, so it is no help to a region that is over half a second away, or to a reader that loses on more at once.

## Test
`testing/sim/tests/rivals.rs`: `callers_who_read_two_contended_attributes_commit_once_in_two_seconds`, and the three after it.
Expected to fail: `a_search_whose_hits_keep_changing_commits_once_in_two_seconds`, in `testing/sim/src/phantoms.rs`.

## Cost
While such readers keep losing, the attribute's writers commit about half as often. Any client that may read it in a transaction can bring that about. With no such reader nothing changes.
