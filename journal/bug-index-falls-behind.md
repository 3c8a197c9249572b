# One client's text stops everybody's searches

## How it showed

An independent review wrote light writes of varied text for a few seconds. All were acked, and every search in every
region was refused for minutes.

## Cause

Only the key-value stores' queues give [credit](flow-control.md), so nothing slows writers when every copy of an index
is behind. The first KiB of each write's text is free, and a flush reads every page of its zone, so new words make the
index slower for good.

## Not fixed yet

The review tried counting the index in the existing queue. No search was then refused, but that would slow every writer
whenever an index lags by 25 ms, and with one region it would let one slow copy slow everybody (promise 20). So it was
not kept. The design:

- Report the indexes' queue apart from the stores', and take the median over the lanes, as for the rest.
- Give writes to `text` and `indexed` attributes a second credit, with a window of about 500 ms on that queue, priced by
  their words from the first byte.
- Make a flush cost what has changed, and not the size of its zone.

## Test

`testing/sim/tests/overload.rs`: `writes_that_every_index_is_too_slow_for_stop_no_search`, which is expected to fail.

## Cost

None so far.
