# `search carrier==UA` finds nothing

## How it showed
Two independent tests, of import and export and of faults that other databases' users have reported, got 0 hits of 58,665, and none for `kg>.5`.

## Cause
What was left of an unknown operator became part of the value, and whatever was not JSON became a string.

## Fix
One parser takes the whole run of signs as the operator, and refuses one that it does not know. It refuses `.5`. Other text that looks like a number or a constant is noted after `=`, and refused in other comparisons unless it is all digits.

## Test
`crates/cli/src/calls/syntax.rs`: `the_same_text_has_the_same_name_and_value_in_every_command` and `what_is_not_understood_is_refused_by_every_command`.

## Cost
A string that starts with a sign needs JSON's quotes.
