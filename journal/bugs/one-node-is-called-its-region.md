# One node that was cut off was called its region

## How it showed
A trial of the console in a browser cut east-1 off. The console and `status` said "east is cut off from the other regions", while east refused nothing.

## Cause
Any one hub's word made the region's finding.

## Fix
If most of the region's hubs answer and are not cut off, the finding names the node.

## Test
`test_one_node_that_is_cut_off_is_not_called_its_region`, in `testing/interop/test_console.py`.

## Cost
None.
