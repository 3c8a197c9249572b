# A late PUT repeats writes in the archive's bucket

## How it showed
An independent review held one PUT for 35 s, and the library gave up at 30. Three saves later, `objects/*.parquet` had 20 rows for ten writes. Meridian's own reads go by the manifest, and were right.

## Cause
The failed save's writes were saved again under another name. Files that no manifest lists were deleted only as a copy opened, which was before that one landed.

## Fix
No sweep can be in time for every reader, and a crash leaves such a file in a folder too, until the next start. So [the documented DuckDB view](../../docs/guide/archive.md) goes by the manifest.
Each save on S3 also lists two pages of names: around the newest objects, and the next of a lap through them all. It deletes what no manifest lists.

| other choice | why not |
|---|---|
| List everything at each save | A shard makes 1.8 million objects a year. |
| Sweep for a while after opening | Any such while can be outlasted. |
| Upload elsewhere, and copy into `objects/` after the manifest | It costs a copy and a delete for each object. A late copy can still land after a shard has been replaced, and the manifest would list files that are not there yet. |

## Test
`crates/stores/src/s3/tests.rs`, `a_put_that_lands_however_late_is_removed_by_later_saves`. `testing/interop/test_times.py` runs the view beside an orphan.

## Cost
Two listings and two HEAD requests for each save. A reader of `objects/*.parquet` can still count writes twice until the next save; or for a lap, if the PUT was over 500 objects late.
