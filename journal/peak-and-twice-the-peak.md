# The peak, and twice the peak, on 33 machines

**The questions.** One 32-core machine carries three tenths of the peak, so it cannot answer these. The machines are of the same kind as in [the first such runs](whole-peak.md).

1. What do the whole peak's cores and waits come to now, and do all four stores keep within a second?
2. Do chains commit 88% of hot transactions within a second, when no machine fails?
3. Do the same machines hold twice the peak for five minutes? If not, what binds?
