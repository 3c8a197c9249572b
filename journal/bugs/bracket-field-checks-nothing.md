# A condition in brackets checked nothing

## How it showed
An independent test of the clients and connectors found it. `--if '[container/3.slot].holder=null'` let a held slot be taken, as did `--read`. As the source of `--copy`, such a field removed the target.

## Cause
Only a write's target follows brackets. Everywhere else they were part of a key, which no entity had.

## Fix
The one function that reads a field refuses `[ENTITY.ATTRIBUTE]`.

## Test
`brackets_are_refused_wherever_they_are_not_followed`, in `crates/cli/src/calls/syntax.rs`.

## Cost
A key that is really in brackets and has a dot needs the JSON form of `transact`.
