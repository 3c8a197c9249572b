# One cold file of its index keeps an archive from opening

## How it showed
An independent test of PostgreSQL and S3 had S3 refuse one `index/*.postings` file, as for cold storage. After a restart, that copy never opened.

## Cause
`Catalog::load` reads every page of the manifest and every run's fences, and any refusal fails the opening.

## Fix
A run whose fences are refused at the opening reads them when it is first needed. Until then the lookups and merges that need it fail, as they did before the restart,
and `status` [names the file](cold-object-stops-retention.md) once a merge has asked for it. Damage still fails the opening. It costs nothing.

## A page of the manifest
Without a page under `pages/`, the copy does not know its older objects. It now opens all the same, and applies and saves: a save only adds to the list, and the runs give the next row group's number.
Until it has read the pages it deletes no object, answers no query, gives no checkpoint, takes none, and neither merges nor trims. Each compaction tries them again, and `status` names the file.
A backup's own folder must still be read whole. So must an archive that has only an import, which fills its pages exactly: nothing else gives the next number.

## Test
`test_an_archive_opens_though_a_file_of_its_index_is_cold`, in `testing/interop/test_cold_storage.py`. In `crates/stores/src/s3/tests.rs`:
`an_index_file_that_is_refused_at_the_opening_fails_only_the_work_that_needs_it`, and `an_archive_opens_though_a_page_of_its_manifest_is_refused`.

## Cost
A page that fails to be read only once, at the opening, leaves the copy refusing reads until just after its first save.
