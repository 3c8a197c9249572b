# denied-id-runs-after-sweep

## How it showed
A client that had been silent for 35 to 36 minutes reused an id, or resent a forgotten one. It was told that the send had no effect, and the gateway's second copy of that send then committed.

## Cause
Only a new request counted as a sign of its client's life. So the sweep could drop the client between the two copies, and the second looked new.

## Fix
Certifiers count every request that they answer from the table (`DedupTable::touch`). That also covers the copy of a resend that was given its first outcome.
A stripe does not log its denials, so it cannot do the same. There the gateway says `unknown` if it sent more than one copy ([too-old-on-first-send](too-old-on-first-send.md)).

## Test
`crates/certifier/tests/stories/ids.rs`, `a_send_that_was_denied_for_its_id_does_not_run_when_its_copy_follows_a_sweep`.
`crates/roles/tests/gateway/denials.rs`, `a_write_that_was_denied_for_its_id_is_unknown_unless_that_was_its_only_copy`.

## Cost
A client that only resends stays in the certifiers' table. A plain write under a reused id gets `unknown`, and not `invalid`, if the gateway had to send it twice.
The certifiers' table changes its meaning, so `checkpoints` has a new version.
