# The resend of a lost regional ack succeeds, and sends nothing

## How it showed
An independent test of the clients and connectors rebuilt a region that had unmerged `regional` acks, and resent those writes as the runbook says. Python and Go reported success, and the writes stayed lost.

## Cause
A prepared request kept its first answer for good, and released its id. A `regional` ack is not final.

## Fix
A write with a `regional` ack is sent again whenever it is settled, with the same id and stamp. Its id is held until the prepared request is dropped, as Rust's always was.

## Test
`test_a_regional_ack_is_not_final_so_its_write_can_be_sent_again` in `testing/interop/test_resends.py`; `TestAWriteWithARegionalAckCanBeSentAgain` in Go.

## Cost
A program that keeps such a request has the cluster remember its later ids too, within its quota.
