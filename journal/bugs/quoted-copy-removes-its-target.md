# A quoted `--copy` removes its target

## How it showed
An independent attempt to break the fixes of import found it. `--copy '"k.old"="k.new"'` committed, and removed `old`.

## Cause
The source kept its quotes, and so named an attribute that was absent.

## Fix
That of [quoted-read-checks-nothing](quoted-read-checks-nothing.md).

## Test
`crates/cli/src/calls/syntax.rs`, `quotes_around_a_name_mean_the_same_in_every_option`.

## Cost
No more than that fix.
