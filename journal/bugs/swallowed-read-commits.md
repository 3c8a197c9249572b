# A transaction committed without a read that had failed

## How it showed

An independent test of the clients and connectors saw this by reading. In Go, `holder, _ := tx.Get(...)` gives nil when the read is shed, so a function takes a held slot for free. Its commit has no read to conflict with.

## Cause

A failed write failed the run, and a failed read did not. All four libraries were alike.

## Fix

Any failed read or search fails the run, whatever the function does with the error. The run is then checked or run again, as if the function had returned that error.

The same test noted that the client's own search is not refused on another thread of the function. No library can tell that such a thread belongs to a transaction, and the guides say that every call on the client is outside it.

## Test

`test_a_function_that_passes_over_a_failed_read_commits_nothing` in `testing/interop/test_scenarios.py`.

## Cost

A function can no longer try a read that its token may not allow, and go on without it. It must make that read on the client.
