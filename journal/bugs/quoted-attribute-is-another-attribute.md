# A quoted attribute is another attribute

## How it showed
An independent attempt to break the fixes of import found it. `--if 'slot/8."A+"=null'` held though `A+` was set.

## Cause
Quotes counted only around a whole field. Elsewhere they were part of the name.

## Fix
A name that has a double quote must be one JSON string. Single or curly quotes around any part are refused too. Accepting quotes around each part would have been a second way to write the same field.

## Test
`crates/cli/src/calls/syntax.rs`, `quotes_around_part_of_a_name_are_refused_by_every_option`.

## Cost
`pipe/6".kg` must be written `"pipe/6\".kg"`.
