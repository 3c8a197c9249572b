# Searches inside transactions: a design, not built

**The problem.** "At most 40 containers on this vessel", written with a search, boarded 53. Such a search is now refused unless it is marked as unchecked. This would certify it.

1. **The call.** `Transaction` gains `searches: [{attribute, value, position, hits}]`. The attribute is `indexed` and `transactional`, and `hits` is the whole result (at most 1,000 keys in all).
   The clients' `attempt.search(attribute, value)` pages it at the attempt's position, overlays the attempt's own writes, and refuses any other search with the reason.
2. **Why the hits travel.** The certifier has each write's new value and never the old one. With the hits it needs none: for each entity, take its LAST write of the attribute (or removal) after `position`.
   It *entered* if that value is equal and it is not a hit; it *left* if it is a hit and that value is not equal. Rewriting the same value, or leaving and returning, rejects nobody. Reject with that entity as an ordinary `Conflict`.
3. **Finding them.** Leavers: `recent` already finds writes by entity, so each hit is a `Dependency` whose conflict is dropped when the value is still equal. Entrants: a second hash chain in `recent`, by (attribute, value), with numbers
   made canonical as in `Term::exact`. To cost the main job nothing, build it for an attribute lazily, at its first search, from the window. The budget must charge only matching writes after `position`, so that it is the same whenever a certifier started.
   Only `transactional` matters to the verdict, and that list never changes, so `index add|drop` cannot make certifiers differ. No screen is needed: `is_plain` is false.
4. **Old searches.** Before `fresh_from`, the gateway's pre-read repeats the search at its position and reports the symmetric difference as `overtaken`; the certifier checks from there. (One that left before the pre-read and returned after must then be dropped from `overtaken`, by rule 2.)
5. **Tokens.** The search carries the token's read scope, and only entities in it count. Otherwise a conflict would name a key that the caller may not read. Document that a capacity rule needs a token that sees every container.
6. **Formats.** A new `Command` variant, so that old records and fingerprints keep their bytes; gate it on the edition. `FlatTransaction::base` includes the searches' positions.
7. **Contention.** Thirty boarders reject each other rightly, so queue them with turns on the pseudo-field (attribute, value); otherwise the far region starves.
8. **Tests.** The simulator's serial oracle compares the result at `position` with that just before the verdict; a planted bug that ignores entrants; the boarding story in three regions.
