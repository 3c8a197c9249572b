# The Go client sends `json.Number` as text

## How it showed
An independent test of faults that other databases have had decoded `{"kg": 120}` with `UseNumber`, and wrote it. The string `"120"` was stored, and a range missed it.

## Cause
`normal` went by the type's kind, which is a string.

## Fix
It parses the number by the rule for answers, or gives `ErrInvalid`. Writes, adds, conditions, searches and bounds all pass through it. Python refuses a `Decimal` already, and Rust has no such conversion.

## Test
`clients/go/values_test.go`, `TestAJSONNumberStaysANumber`.

## Cost
None. Values that were stored as text stay so.
