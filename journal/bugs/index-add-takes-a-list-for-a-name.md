# `index add a,b` indexes one attribute, with a comma in its name

## How it showed
An independent test of the operator's tools ran `index add carrier,origin`. It exited with 0, and neither could be searched. `init --indexed` takes the same text as two names.

## Cause
The command's names are separate arguments, and any text was a name.

## Fix
A comma is refused, unless the name is in JSON's quotes. Splitting would be a guess too, since an imported column may be called `weight, kg`.

## Test
`a_comma_in_an_attribute_to_index_is_refused_unless_the_name_is_quoted`, in `crates/cli/tests/processes/resharding.rs`.

## Cost
A name that has a comma must be quoted.
