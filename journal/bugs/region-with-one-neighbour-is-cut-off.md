# A region of five that reaches only one other calls itself cut off

## Who found it
An independent test of the core.

## How it showed
South reached only north, which reached all. South refused transactions, while its `regional` writes were being merged through north.

## Cause
A hub counts only the regions that it reaches itself, and wants a majority. Among three, one neighbour makes that.

## Not fixed yet
A region could count as in touch while its blocks are being folded. But it must also refuse promptly when it really is cut off, and its timeouts go by its round trip to a majority, which it does not have.
A restarted hub there could not be registered either, since the merger's messages never cross a third region. Nothing was built.

## Test
[`two_regions.rs`](../../testing/sim/src/progress/two_regions.rs): `a_region_of_five_reaches_only_one_other` is expected to fail.
