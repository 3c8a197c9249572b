# A snapshot never crosses a link that keeps breaking

## Who found it
[An independent check of the libraries](../check-of-the-libraries.md#what-was-not-checked).

## How it showed
A proxy broke a connection about once in 100 KB, and a page of the snapshot had 700 KB. The watch never gave an event, nor an error.

## Cause
A page must arrive whole, and a watch asks for the same page again at the same size.

## Not fixed
Each library's watch could halve its limit after a page has broken off, and raise it again after one has come.

## Test
Expected to fail: [`a_snapshot_crosses_a_link_that_never_carries_a_whole_page`](../../crates/client/tests/slow_links.rs). It counts twelve broken connections, and no time.
