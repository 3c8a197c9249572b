# A watch gave up a snapshot for a timeout, and dropped its bookmark

## How it showed

An independent test of the Kafka connector found both. A task that was stopped for five minutes in a snapshot failed with `too_old`, though every page was still served. Another went on after a restore, with an entity that the restore had lost.

## Cause

A gateway answered `too_old` when the archive gave no page in time, so that a watch would not wait for ever. Python, Go and Java then began the snapshot again, and dropped the watch's own bookmark as they did.

## Fix

The answer is `refused`. Those three libraries already doubled their timeouts after a refusal, and Rust now gives each page twice as long as the last one took. A snapshot that does start again keeps its bookmark, so it fails in a cluster that has been restored.

## Test

`a_scan_goes_to_the_archive_once_the_regions_own_copy_has_dropped_its_position`, which used to expect `too_old`; `a_snapshots_page_that_is_refused_for_time_is_given_longer` in `crates/client/tests/resend.rs`; and `test_a_snapshot_that_starts_again_keeps_its_bookmark` in `testing/interop/test_scenarios.py`.

## Cost

A watch keeps asking for a page that takes the archive longer than its longest timeout: 64 s over HTTP, and two minutes in Rust.
