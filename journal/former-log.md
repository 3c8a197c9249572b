# What a restored cluster knows of the log before it

## The problem

A restore brought back writes, and nothing else. So [a lost position was answered](bugs/lost-position-answers-again.md) after a second restore, and [a resend ran again](bugs/resend-runs-again-after-restore.md) after the first.

## What was chosen

The command works out the old log's gaps and each client name's highest sequence from the backup. They go at the end of the restore's recipe, which every certifier already keeps for ever.
A gateway fetches them from a hub when it hears of the restore, and refuses by them. Only this design was built, so the others have no numbers.

| question | options | chosen, and why |
|---|---|---|
| Where do they come from? | The old cluster, at each backup; or the backup's date index and writes. | The backup. Those that exist already then have them, and so does each later generation, with nothing to carry along. |
| Who keeps them? | The archive; the log's history of timelines, and the dedup tables; or the recipe. | The recipe. The archive would need them in every trim, seeding and reshard. Dedup tables are in every stripe, whose logs know nothing of the restore. |
| Who refuses? | Certifiers and stripes; or gateways. | Gateways. No verdict changes, and they already refuse gaps and other logs' stamps. |
| How does a gateway learn them? | In every progress message; pushed until it has passed the restore; or when it asks. | It asks. They can take 2 MB, and a push that was lost would not be noticed. |

## Wrong guesses

- *Gaps can be made-up timelines in the log's history.* A gateway rules out any point on a timeline that its own supersedes, so it would have refused the bookmarks of its own answers.
- *The date index alone shows the gaps.* It has where each fold ends, and a fold may have more than one tick's positions. The first write after the leap says where it begins.
- *Edition 1 could hold them somewhere.* Release 0.2.0 takes a longer recipe for a dataset, and would give it another position. So gateways refuse one until edition 2 is written.

## Cost

A restore decodes every write once more, while it stages. A gateway that starts in a restored cluster serves one round trip to a hub later.
In any cluster, a `regional` write whose id has no stamp waits until its gateway has heard from a certifier.
