# One cold file of its index keeps an archive from opening

## How it showed
An independent test of PostgreSQL and S3 had S3 refuse one `index/*.postings` file, as for cold storage. After a restart, that copy never opened.

## Cause
`Catalog::load` reads every page of the manifest and every run's fences, and any refusal fails the opening.

## Not fixed yet
No fix has been built. Fences could be read on first use. But merges of runs read those files too, and without the manifest's pages the copy does not know its objects. The guide now says that only `objects/` may go cold.

## Test
Expected to fail: `test_an_archive_opens_though_a_file_of_its_index_is_cold`, in `testing/interop/test_cold_storage.py`.
