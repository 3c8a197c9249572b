# Python dropped a list that was given to `write` or `require`, and committed the rest

## How it showed

An independent test of the client libraries passed a list of updates, as `write_if` takes, to `attempt.write`. Half of a transfer committed. `require([c])`, `require(False)` and a bare `when(...)` let a second truck take a held slot.

## Cause

The attempt queued anything. Later, whatever was not an `Update` had no writes, and whatever was not a `Condition` was skipped.

## Fix

Every call of an attempt checks its arguments, and raises `TypeError`. The run remembers that, and fails with it even if the function catches it. So does a call with two updates, which Python itself refuses.

The same kind, found by reading:

- Python's `attempt.get(key, None)` gave `None` for any entity. `copy("n", source="bn")` copied from the entity `b`, and `set({None: 1})` wrote an attribute named `null`. All three now raise.
- Java's `require(null)`, and a wrong argument to `get`, `read` or `search`, threw, but a function that caught that still committed. Go's reads and searches did the same, and its zero `Condition` reached the gateway. Both now fail the run.
- Rust's types admit no such argument.

## Test

`testing/interop/test_python_calls.py`: `test_a_wrong_argument_fails_the_transaction_though_it_is_caught`, and the two tests after it. Go: `TestAWrongArgumentFailsTheRunThoughItsErrorIsPassedOver`. Java: `aFunctionThatCatchesAWrongArgumentDoesNotCommit`.

## Cost

One test of a type for each key and name. Go encodes each update of a transaction once more. A Python program that used numbers as the names of attributes must now give strings.
