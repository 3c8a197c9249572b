# One cold file of its index keeps an archive from opening

## How it showed
An independent test of PostgreSQL and S3 had S3 refuse one `index/*.postings` file, as for cold storage. After a restart, that copy never opened.

## Cause
`Catalog::load` reads every page of the manifest and every run's fences, and any refusal fails the opening.

## Fix
A run whose fences are refused at the opening reads them when it is first needed. Until then the lookups and merges that need it fail, as they did before the restart,
and `status` [names the file](cold-object-stops-retention.md) once a merge has asked for it. Damage still fails the opening. It costs nothing.

## Not fixed yet
A cold page of the manifest, under `pages/`, still keeps the copy from opening. Without it the copy does not know its objects, so it would delete them as orphans,
and could neither number its row groups nor sum its checksum. Every user of the catalog would have to allow for unknown objects. That has not been built.

## Test
`test_an_archive_opens_though_a_file_of_its_index_is_cold`, in `testing/interop/test_cold_storage.py`. In `crates/stores/src/s3/tests.rs`:
`an_index_file_that_is_refused_at_the_opening_fails_only_the_work_that_needs_it`, and `an_archive_opens_though_a_page_of_its_manifest_is_refused`, which is expected to fail.
