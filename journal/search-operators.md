# Searches that read as if they had operators

**The problem.** A search ignores punctuation and requires every word. So `frozen -fish` found only frozen fish, which is the opposite of what was asked, and
`fish OR timber` and `froz*` found nothing. The guide's rules implied all three, but no user of a search engine would expect them.

| option | why not |
|---|---|
| Implement the operators. | A prefix needs a scan of the dictionary, and an exclusion needs a new kind of plan. They are features, and the wrong answer should not wait for them. |
| Refuse all punctuation. | People paste descriptions such as `deep-frozen, -18°C` into a search, and those work today. |
| **Refuse what reads as an operator.** | A text in capitals, such as `NOT FOR RESALE`, must be put in lower case. The error says so. |

The rules are in `model/src/words/operators.rs`. They cover the whole family and not only the three that were reported: `AND` was required as a word, and a quoted phrase matched its words in any order.
A minus before a digit, an asterisk between digits and an inch mark are left alone, since freight descriptions are full of them.

The console searches for an entity's own words to check the index, so it would have been refused for `NOT FOR RESALE`. It now puts those three words in lower case.
