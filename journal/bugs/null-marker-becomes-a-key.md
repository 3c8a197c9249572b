# `--null NA` merges rows into the entity `NA`

## How it showed
An independent test of import and export imported `id,kg`, `NA,1`, `NA,2`. They became one entity, as did 2,512 flights of nycflights13 keyed by `tailnum`.

## Cause
The option was applied only to attributes.

## Fix
The one function that makes a key refuses a null marker, in every format. A note also says when any key repeats.

## Test
`testing/interop/test_misread_files.py`, `test_a_null_marker_is_no_key`.

## Cost
The note takes a set of up to a million hashes.
