# `transact --remove K --set-as-of N` left no mark

## How it showed

An independent test of the client libraries ran that command, which exited with 0. A write as of an earlier time then brought the entity back. The same transaction as JSON was refused.

## Cause

The command gave the mark only to `--set`, `--add` and `--copy`, so the gateway never saw it beside the removal. `--erase` did the same.

## Fix

It is a usage error, unless the command also writes to each entity that it removes.

## Test

`a_mark_beside_a_removal_is_refused_unless_the_entity_is_set_again` in `crates/cli/tests/calls.rs`.

## Cost

None.
