# Two settles at once said that a write had no effect

## Who found it
An independent test of the clients, as a lead from reading the code.

## How it showed
Two threads settled one Python request. One's send ran, and its answer was lost. The other's earlier send was then refused. Both were told that the write had no effect.

## Cause
A refusal put back the state from before its own send, and so erased what the other send had done meanwhile.

## Fix
Callers take turns with a request. One whose timeout ends while it waits gets `Unknown`. Rust's `send` borrows its request mutably, and Go's is documented as for one goroutine at a time.

## Test
[`test_settling.py`](../../testing/interop/test_settling.py): `test_one_settles_refusal_does_not_end_the_doubt_of_another`.

## Cost
A second settle no longer sends while the first is waiting for its answer.
