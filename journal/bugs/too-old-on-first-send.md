# too-old-on-first-send

## How it showed
A write that its client sent once took effect, and was told `too_old`, which says that nothing was run. It needed only an answer that took over 0.8 s,
and a client that had moved on meanwhile: by `settled_below`, or by more than 64 later ids under a busy quota.

## Cause
The gateway resends what is unanswered. The leader denied that duplicate, because the id had been let go, and the gateway took the denial of one copy for the fate of all.

## Fix
The gateway counts the copies that it sends. A denial ends a call as "no effect" only if it covers all of them (`PendingSubmit::is_settled_by`), and otherwise as `unknown`.
While the stripe's leader still owes an answer to an earlier copy, the gateway waits for that, so the caller usually gets its ack.

| denial | covers every copy if |
|---|---|
| a forgotten id; a read from the future; a write's reused id | there was only one |
| a write over its quota | all went to one leader, which remembers its refusal |
| a transaction that is over its quota, too large, or under a reused id; an import that comes too late | always: the certifiers remember it |

The gateway cannot count a copy that the network makes. TCP makes none, but the simulator does, so its oracle takes `too_old` to mean "no effect" only in runs without duplication.

## Test
`crates/roles/tests/gateway/denials.rs`, all three; `a_write_whose_duplicate_is_too_old_still_gets_the_ack_of_its_first_copy` is the case that was seen.

## Cost
A request that truly is too old gets `unknown` if the gateway had to send it twice.
