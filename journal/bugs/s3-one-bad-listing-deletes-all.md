# One empty listing deleted a whole archive

## How it showed

The server answered one listing with nothing. The node wrote an empty manifest, and deleted every object as an orphan.

## Cause

Opening believed the listing over the manifest that it had just read. A listing that lacked one object was taken for
damage, and one that lacked a generation chose an old one.

## Fix

Nothing is concluded from a file's absence in a listing. The manifest is the one that the boot claimed, a file that is
not listed is read before it is called missing, and a generation that was set aside has a marker that is asked for by
name.

## Test

`crates/stores/src/s3/tests.rs`: `a_listing_that_leaves_files_out_loses_and_condemns_nothing`.

## Cost

One request for each file that a listing leaves out.
