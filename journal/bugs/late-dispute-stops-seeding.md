# A late answer kept an emptied store from ever being seeded

## How it showed

In simulator seed 1000021514, a region was rebuilt, and one of its index shards said `Seeding` for ever without asking a sibling for anything.

## Cause

A store is seeded only if more of its stripe's replicas agree with its mark than dispute it. Its only replica had vouched for it. Then an answer arrived late, to a question from before the store was emptied, and
disputed that older mark. The replica now counted on both sides. A store does not ask again of a replica that is vouching, so the dispute stood.

## Fix

A replica that disputes a mark no longer vouches, and so is asked again at the next heartbeat.

An independent review found that a late answer which put the old mark on another *branch* was still not taken back, if the log had been trimmed past the new one. With such answers from most of its stripe, the store stayed stopped as `diverged`.
Both had one cause: any answer about a later fold than the store's first was taken to be about its present contents. So a late answer could also vouch for a disk of another branch.

A store now remembers its latest marks since it was opened or seeded, and counts an answer only if it is about one of those.

A late *question* did the same on the stripe's side. A replica remembers which stores have differed from its log, so that one is not overwritten once the log has been trimmed past it.
A question from before the store was emptied put its name back. If the store had been outrun by then, it stopped as `diverged` again.

We had thought that a question must say which of a store's lives it is from. But the log's history outlasts any trim, and refuses a lost position by itself whenever it is asked. So a replica no longer remembers a name for a mark that its history lacks.
It still does if only the hashes differ: after a fork within one timeline, which takes a snapshot of memory, or one that lost no entry. A late question about such a mark would act as before. No run has shown that.

## Test

`a_late_dispute_is_asked_about_again`, `a_late_answer_about_a_fork_stops_no_emptied_store` and `a_late_answer_vouches_for_no_other_contents`, in `crates/stores/src/replica/confirmation.rs`; and the seed, in `testing/sim/tests/seeds.rs`.
The late question is `even_if_a_question_from_its_last_life_comes_late`, in `testing/sim/src/divergence/stores.rs`.

## Not fixed yet

`a_late_question_about_another_hash_stops_no_emptied_store`, in the same file, now shows that last case, and is expected to fail. The store must also be down until the log is trimmed past it, or its next question clears its name.

| option | why not |
|---|---|
| Hold the name only against marks up to the disputed one. | The emptied store may not have come that far. A replica would also have to save the mark. |
| Hold a name only after a second question. | A store asks at every heartbeat, so late questions come in runs. |
| Ignore a question about an older mark than was last confirmed. | A store that is put back to its lost branch asks just that, and would later be overwritten. |
| Give each life of a store a number. | This would work. It changes the messages, the replicas' saved names, and what all four stores, S3 and PostgreSQL keep. |

## Cost

After a late dispute, a store that has no other replica's word refuses queries until the next answer. Each store keeps 1,024 marks, and does not hear an answer that takes over 100 s under load.
