# What a search matches

## The problem

An independent review tried faults that other systems' users have reported. A condition said that 20 equals 20.0, and a search for one missed the other. `HAFENSTRASSE` missed `Hafenstraße`.
`Göteborg` missed its own decomposed form, which `go` found. A Chinese phrase was one word, with any container number in it. Text with no words was dropped, so unrelated entities were hits.
A word was a run of alphanumeric characters in lower case, by the compiler's tables, so a new compiler could also have changed the stored terms unnoticed.

## Numbers

A whole float that an `i64` can hold has that integer's term. Giving integers the term of a float instead would have made 2^53 + 1 equal to 2^53, which a condition does not.

## Words

| option | outcome |
|---|---|
| Unicode's default word boundaries | They keep `PO_17`, `a.b` and `17.5` whole, so searches that work today would stop. They cut Chinese into single characters, so `海上` would find `上海`. |
| A dictionary, for scripts without spaces | Not built. It cuts by context, so a phrase and a search for part of it can be cut differently, and that is a miss. Each release of the dictionary would be a new format. |
| Collation keys of primary strength | Not built. They ignore Japanese voicing marks and Thai tones, and keep `ı` apart from `i`. |
| Dropping every mark | It makes `काम` (work) equal to `कम` (less). |
| ICU4X's tables | Written first. They added 27 crates to every build, the client's included. |
| **Runs of letters; graphemes and their pairs where there are no spaces; marks dropped by the script of their letter** | Chosen. The libraries of unicode-rs and `unicase` added three crates. |

Pairs never miss a part of a phrase. They can give a hit that has all the pairs but not side by side, just as a search for two words does. Such text has two terms for each character, and gateways charge for those.

At first each pair counted as one of a search's 32 words. An independent review found that this refused searches that had worked: one Thai address, or nine Korean words.
A phrase now counts as one word, as it did before, and the pairs have a limit of their own.

Normalising first was a wrong guess: it spells `Acme™` as `AcmeTM`, and `3½` as `31⁄2`. So signs are taken out before it.

## What must not change

Verdicts depend on `cost::indexing`, which counts bytes, and is untouched. Words decide only what the index stores, whether a search is valid, and how a gateway paces writes.

Pieces of text that are all ASCII take the path that they took before, and a property test holds it equal to the general one. The `index` format's golden file has a hash of
the words of every character in three contexts, so a library with other tables fails a test until the format is raised.

The simulator and the checker keep their own models, which know ASCII, and in the checker a table of western accents. The simulator asserts that it sees nothing else; the checker judges nothing by other text.
