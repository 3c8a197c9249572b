# A lone node took an expired token once its date was set back

## How it showed
An independent test of the code review's leads let a token expire on a secured cluster of one node, and set the date back ten minutes. The token wrote again.

## Cause
A node checks its date [against the others'](wrong-date-takes-expired-token.md). One that had never heard two others went by its own alone.

## Fix
Such a node also counts on from the date at which it started, by the monotonic clock, and refuses a token that has expired by either.
Remembering the latest date seen was turned down: one brief leap forward would end every token until a restart. The log's time has that fault too, and a restart would not cure it.

That left a node that *starts* with its date behind. So each second it writes the date that it goes by to `last-date`, in its folder, and the next run counts on from there ([`last_date.rs`](../../crates/server/src/folder/last_date.rs)).
A brief leap is overwritten a second after it ends. Going by the log's time would have kept the leap, and left the operator no way out.

## Test
`test_a_lone_node_whose_date_is_set_back_takes_no_expired_token` and `test_nor_does_one_that_is_started_with_its_date_behind`, in `testing/interop/test_privacy.py`.

## Cost
A lone node that started or stopped with its date ahead ends tokens early by that much, even after the date is corrected, until that file is deleted and it is restarted. Its refusal says so. Every secured node writes a few bytes a second, with a checksum and no sync.

## What no node can know
A lone node that stops at noon, and starts a day later with its date at noon, has the disk and the clocks of one that restarted at once. The second must take a token that lasts until one o'clock, so the first does too. No fix exists for that, as a second reading has confirmed.
