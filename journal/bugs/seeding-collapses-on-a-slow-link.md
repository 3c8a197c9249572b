# Seeding never ended on a slow link

## How it showed

On a lossless link of 1 MB/s, a copy of 24 MiB was not seeded after the link had carried 138 MiB.

## Cause

After 400 ms without a chunk, all sixteen missing ones were pulled again. The repeats filled the link, and after a fixed
2.8 s without a new chunk the transfer started over.

## Fix

- A chunk is pulled again only when it is known to be lost. The recipient sends a small probe, whose reply queues behind
  the chunks.
- The window starts at one chunk, and shrinks while chunks wait a second longer than the quickest did. So many transfers
  can share a link.
- The timeout doubles whenever a donor that was given up turns out to have been only slow. A donor that answers probes
  is given four times as long for a chunk.
- Both sides wait longer for each other as a transfer ages, by a quarter of its age and up to five minutes. So a short
  cut does not undo a long transfer.

## Test

`crates/stores/tests/replica/seeding.rs`: `a_slow_link_carries_little_but_the_checkpoint`,
`a_link_that_slows_down_or_drops_out_late_in_a_transfer_loses_none_of_it` and
`a_donor_that_is_slow_to_begin_is_waited_for_longer_each_time`.

## Cost

Two new messages, so the `peer` format is now version 5. The window takes four round trips to open. A donor that dies
late in a long transfer is noticed up to five minutes later.
