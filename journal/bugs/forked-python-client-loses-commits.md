# Forked workers were each told `Committed`, and one commit was applied

## How it showed

An independent review made a Python client, forked four workers, and had each add 100 to a balance. All four were told `Committed` at position 1. The balance was 100.

## Cause

Every child had the same client name and the same next sequence, so equal requests were taken for resends of one another. A client that had been used shared its sockets too.

## Fix

The name, the sequences, the locks and the connections now belong to one process. A child gets its own on first use, with its parent's token and bookmark. A process is known by its id and a
count of forks, since an id may be used again and a fork from C runs no hooks. A request or a watch that was begun before the fork raises `RuntimeError` in the child, which cannot know what its parent did with it.

Siblings: `Contended`, `DeclinedError` and `Unknown` could not be unpickled, which hung a pool whose worker raised one. The Rust client drew its name from the thread's generator, which a child inherits, so
clients made *after* a fork could have one name. It now asks the system, and a client that is used in a forked child panics, since its runtime has not survived.

## Test

`testing/interop/test_resends.py`: `test_forked_children_share_no_ids_with_their_parent`, `test_an_error_can_be_passed_from_a_worker_to_its_parent`. `crates/client/tests/fork.rs`.

## Cost

A `getpid` for each Rust call, and a few for each Python call.
