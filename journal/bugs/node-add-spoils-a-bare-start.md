# `node add` spoils a bare `start`

## How it showed
An independent test of changing machines added a node to a bare `meridian start`. It never served, and after its removal the first node ignored `--listen`.

## Cause
A bare node's port for peers is 0, which nobody can dial. And a lone node's own settings counted only if no other had ever been admitted.

## Fix
Such an admission is refused, with advice. Removed nodes no longer count, which also mends a folder that is already spoiled.

## Test
`no_node_is_admitted_beside_one_that_it_could_not_dial` and `a_node_that_is_alone_again_goes_by_its_own_settings`, in `crates/model/src/cluster/change/tests.rs`.

## Cost
None.
