# A list or a star in a name checked nothing

## How it showed
An independent test of import and the clients committed over a held slot with `--read 'e.a,b@P'`, and with `--if 'e.*=null'`.

## Cause
Each was one attribute of that very name, which never exists.

## Fix
A name with a comma needs JSON's quotes. `*` is refused wherever it does not mean every attribute.

## Test
`crates/cli/src/calls/syntax.rs`: `a_list_is_not_taken_for_one_name` and `a_star_is_refused_wherever_it_is_not_every_attribute`.

## Cost
An attribute that is named `*` can be reached only in JSON.
