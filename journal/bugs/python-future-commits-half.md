# Python committed a thread's first writes, if the function returned its future

## How it showed

An independent test of the client libraries returned `pool.submit(transfer, attempt)` from a transaction's function. The debit committed, and the credit did not.

## Cause

`transact` refused awaitables and iterators, and a `concurrent.futures.Future` is neither.

## Fix

It also refuses a future, a `multiprocessing` pool's result and a thread. Python and Java now look one level into a returned collection too, since a list of futures is as likely as one. Work that a function starts and does not return cannot be seen; its later calls raise.

## Test

`test_a_function_that_returns_its_work_undone_commits_nothing` in `testing/interop/test_python_calls.py`, and Java's `aFunctionThatLeavesItsWorkForLaterDoesNotCommit`.

## Cost

One pass over a returned collection. A function must return the result of a finished future, and not the future.
