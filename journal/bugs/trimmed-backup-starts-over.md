# An interrupted first backup of a trimmed archive starts over

## How it showed
An independent test of the operator's tools. The first backup of a cluster with a retention was killed near its end, and the next run copied everything again. Nothing is lost.

## Cause
A part of a base is the state at no position, so a recipient commits nothing until it has the whole base.

## Not fixed yet
These were weighed, and neither was built.

| choice | why not |
|---|---|
| Commit each object, and go on from any donor. | Copies trim at different positions, so the start of one base need not fit the end of another. Their checksums could not be compared either. |
| Go on only from a donor that has the same base. | A pull must then name the recipient's base, and `Store::checkpoint_after` takes only a position. This is the one to try. |

## Test
`a_first_backup_goes_on_from_the_middle_of_a_trimmed_base`, in `crates/stores/src/archive/backup/tests.rs`, is expected to fail.
