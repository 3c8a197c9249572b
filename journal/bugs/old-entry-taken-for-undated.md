# One old entry in 100,000 passes for undated

## Who found it
Its author, when [the mark of an undated entry](../dated-by-a-quorum.md#how-the-mark-is-kept) was chosen.

## How it showed
An entry that release 0.3.0 or an earlier one dated can have a time that ends in 99999 µs by chance. `at_time` is then refused from the start of that tenth of a second until the next entry. The refusal names the positions on either side, and nothing is answered wrongly.

## Cause
That ending is the mark, and the archive keeps only the time.

## Not fixed yet
The archive would need the position from which marks count. A cluster that ran 0.4.0 beside 0.3.0 has both kinds on either side of any such position, so it needs a rule for those too.

## Test
[`doubtful_times.rs`](../../crates/log/tests/doubtful_times.rs): `a_fold_that_release_0_3_dated_is_dated_whatever_its_last_digits`, which is expected to fail.
