# The folder of a lost set of shards stopped its node at the next reshard

## How it showed
An independent test of the operator's tools put the log back to before an `index add`. A later `index add` of another attribute stopped every node that had built the lost index. So did a `reshard`.

## Cause
The log gave the lost set's numbers to the next one. A role that finds another's stamp in its folder stops its node.

## Fix
A store that finds its own number in the stamp of another set renames that folder to `NAME.lost`, and starts empty. An archive on S3 begins its next generation. Nothing deletes either.

## Test
`the_folder_of_a_set_that_the_log_has_lost_stops_no_later_change`, in `crates/cli/tests/processes/configuration.rs`, and
`test_the_archive_of_a_set_that_the_log_has_lost_is_kept_and_stops_no_later_reshard`, in `testing/interop/test_s3.py`.

## Cost
The folder takes room until the operator deletes it. Only the node's log names it.
