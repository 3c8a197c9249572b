# A star in a key checked nothing

## How it showed
An independent attempt to break the fixes committed over a held slot with `--if 'slot/*.holder=null'`.

## Cause
[Only a star that was the whole attribute](star-or-list-checks-nothing.md) was refused.

## Fix
A name with a star anywhere needs JSON's quotes, apart from the `ENTITY.*` of `--read`.

## Test
`crates/cli/src/calls/syntax.rs`, `a_star_is_refused_wherever_it_is_not_every_attribute`.

## Cost
Such names need quotes.
