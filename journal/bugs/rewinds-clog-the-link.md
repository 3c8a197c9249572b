# On slow links, a backlog could stop merging for over an hour

## How it showed

An independent review simulated three full backlogs on links of 150 KB a second, with machines crashing in turn. In two runs of four, one
region's backlog stopped for the rest of the run, with every node up. The links had 80 to 90 minutes of copies queued. A real node's
queue is limited, to a sixty-fourth of its memory, which such a link carries in seven minutes or more.

## Cause

A source forgot what it had sent whenever a follower asked for a rewind or left, and sent a whole window again. But nothing had been
lost: the records were still queued. A follower that saw them as a gap, or saw no progress, asked again. Mirrors that
[pause](partition-fills-disks.md) drop records, and so set this off.

## Fix

A follower's [window](../../crates/replication/src/publisher.rs) shrinks by half of what it was sent in vain, and grows back by what it uses.
It is remembered when the follower leaves. All four runs then merged, in 76 to 108 s.

Having the follower wait for a source whose old records were still arriving was tried too. It kept to clogged sources, and merged later.

Copies still queue: for up to 270 s on the worst of those links. A source cannot tell what it delivered from what another did.

## Test

`crates/replication/src/publisher.rs`: `a_follower_that_keeps_asking_again_is_sent_less_until_it_uses_what_it_gets`.

## Cost

After a full window is really lost, the next is half as large. After many losses it starts at 16 KiB, and doubles with each ack.
