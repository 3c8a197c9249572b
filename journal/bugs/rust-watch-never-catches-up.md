# A watch asked for the same page for ever

## How it showed

At 2 Mbit/s, an independent review's subscriber had none of 1,000 entries after a minute and 26 polls.

## Cause

Each poll had a fixed 2 s, both for the gateway to wait for entries and for its answer to arrive. A page that took longer was thrown away.

## Fix

The gateway still waits 2 s. Its answer then has the client's timeout to arrive, or twice as long as the last call took if that is more. So each try is longer than the last, until one is enough. The pages of a snapshot
are treated alike. A gateway that has gone silent is still left as soon as its ping is unanswered.

The Python client gave a gateway 2 s to find each page of a snapshot, and [now gives it longer each time](watch-repeats-a-timeout.md).

## Test

`crates/client/tests/slow_links.rs`: `a_watch_goes_on_though_a_page_takes_longer_to_arrive_than_the_timeout`.

## Cost

If a gateway answers pings but not a poll, the poll is repeated after 7 s and not 2.
