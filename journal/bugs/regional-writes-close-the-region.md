# One client's regional writes could outrun the link, and close its region

## How it showed

With west 300 ms from the others, one client's `regional` writes left everybody in west with no commit for 25 s.

## Cause

Such writes are acked faster than a stripe can ship them. Credit leaves out the links between regions, and a batch that
wants a regional ack is not held back, so every later block waited for it. The region was then behind, and refused
transactions, while it went on taking the writes that caused this.

## Fix

Each gateway keeps a congestion window of the `regional` writes that it
has acked and that are not yet folded: what was folded in the last 400 ms and one and a half round trips. Beyond it they
are paced slower than they are folded, and wait in a queue of their own, which is fair to tokens and sessions. No other
call waits there. Once none has been folded for a second or so there is no limit, so a cut-off region takes them as before.

A first form lifted the limit after a second in congestion too. A full link delivers in lumps that are further apart than
that, and each gap let in more than the window had saved. In congestion the pace now holds for five seconds.

An independent review found that the pace had no floor. A gateway that had taken two small writes a second during a cut was
held to fewer while another's backlog merged. The pace is now at least 16 KiB in each target delay.

## Test

`testing/sim/src/progress/backlogs.rs`: `regional_writes_that_outrun_the_link_hold_up_no_transaction`, and
`a_gateway_that_was_quiet_in_a_cut_takes_regional_writes_while_the_backlog_merges`.

## Cost

`regional` writes can now wait at the gateway, or be refused as overload. After a quiet spell the window is 512 KiB, so a
larger burst waits for a few folds. A region whose folds are late for some other reason than its links has its bulk
`regional` writers slowed too. At 300 ms, on a shared machine, the flood that showed the bug was acked at 8.5 MiB a second; the link carries 13.
While a backlog merges less than three times as fast as it was written, a gateway's writers cannot go faster than they did in the
cut, or than that floor, which is about 30 KB a second.
