# Java passed on a stale snapshot's `AssertionError`

## How it showed

An independent test of the client libraries asserted, in a region that was a moment behind, that an acked shipment exists. The caller got the `AssertionError`.

## Cause

Only an `Exception` had the run checked against the latest position.

## Fix

An `Error` does too, except `OutOfMemoryError`. Python already checked a failed `assert`. A panic in Go or Rust is still passed on unchecked: a library that swallowed one could leave the caller's locks held or poisoned. The guides say to return an error.

## Test

`aRunThatFailsAnAssertionOnAStaleValueIsRunAgain` in Java's `ClusterTest`.

## Cost

One read at the latest position before such an error is thrown.
