# A date that was wrong for two seconds deleted all history

An independent test of suspected faults found it. The manual listed it as a limit.

## How it showed

One node kept 90 days. It booted with its date a year ahead, which was put right two seconds later. History that was seconds old was deleted.

## Cause

The archive judged age by the log's dates alone, and those keep the latest date for ever. The stream had the opposite weakness: it went by log time alone, so a lone
node's racing monotonic clock trimmed it early.

## Fix

History goes only when it is old by both clocks. Each object already held the log time of its save, so a trim now needs the retention to have passed since that too.
The stream leaves out of an entry's age whatever log time has gained on the date. No format changed.

Holding trims after a leap until an operator confirms it was not built. A leap looks like any long outage, and a disk would fill while nobody looked.

## Test

In `crates/stores/src`: `history_is_trimmed_only_once_it_is_old_by_both_the_date_and_log_time`, and the stream's `entries_are_dropped_only_once_they_are_old_by_both_the_date_and_log_time`.

## Cost

History is kept longer: by the time that the log was down, and on a busy shard by up to 20 s, since age counts from a save. A restored history ages from
the new cluster's founding, so the audit's wait for its trim now includes the retention. While entries' times stand still, only its budget of bytes trims the stream.
