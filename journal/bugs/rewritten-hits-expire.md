# A search expires when its large hits are written again

## How it showed
An independent test of verdicts rewrote 1,000 hits with the same value of 9 KB. The searching transaction had no conflict, and was `expired`.

## Cause
Each suspect's last write is charged as copied before it is known to be a conflict, and 8 MiB of those end the check.

## Fix
A gateway [repeats a search](../../crates/roles/src/gateway/calls/transact/old_searches.rs) if its transaction's hits, with their values, come to over 7 MiB, as it does an old one. The certifier then looks only at the writes after that. No rule for verdicts changes.

## Not fixed yet
8 MiB of rewrites that come between the repeat and the verdict still end the check. Charging only conflicts would mend that. But it changes verdicts, so it must begin at one fold on every certifier, and a fold does not say its edition.

## Test
`a_fresh_search_is_repeated_at_the_head_only_if_its_hits_are_large`, in `crates/roles/tests/gateway/heavy.rs`.
`large_hits_that_are_written_again_with_the_same_value_are_no_conflict`, in `crates/certifier/tests/stories/searches.rs`, is expected to fail.

## Cost
Such a transaction waits for the index, and for one more search. It is refused while no copy of the index runs.
The first limit was 256 KiB for each search. An independent test of this fix showed that refusal for transactions that could never have expired, so it was raised.
