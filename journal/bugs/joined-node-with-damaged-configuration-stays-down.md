# A joined node with a damaged configuration stayed down

## How it showed
An independent test of the operator's tools flipped a bit in that file. The node that it had joined through was gone, or its token had expired, so it did not start.

## Cause
A founding node falls back on its cluster file. A joined one had none, and took the damage for a first join.

## Fix
It keeps the configuration of its first start with `--join` in a second file, `joined`, and falls back on that in the same way.

## Test
`a_joined_node_whose_configuration_is_damaged_needs_no_seed`, in `crates/cli/tests/processes/founding.rs`.

## Cost
One more small file, which 0.2.0 ignores.
