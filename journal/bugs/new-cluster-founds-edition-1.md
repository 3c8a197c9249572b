# A hand-written cluster file founded edition 1

## How it showed
A review of [the second edition](../second-edition.md) found that such a cluster lacked three fixes of wrong answers until `upgrade finish`.

## Cause
0.2.0 wrote no `edition` key, so nodes must take a file with none for edition 1.

## Fix
`init --found` finishes the upgrade, if the file names no edition and no node that answers runs an older build. It never gets that far in a cluster that is [already in use](killed-founding-stays-at-edition-1.md). `edition = 1` keeps the way back to 0.2.0.

## Test
`a_file_that_names_no_edition_founds_the_newest`, in `crates/cli/tests/processes/founding.rs`.

## Cost
That is a change of configuration, so later edits to such a file's nodes have no effect.
