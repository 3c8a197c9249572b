//! The contract suite, on the four stores. `tests/postgres` runs it too, with a `disk` of its own.

mod compare;
mod disk;
mod harness;
mod holds;
mod increments;
mod model;
mod replay;
mod suite;
mod traffic;

suite::contract! {
    kv: Kv,
    index: Index,
    archive: Archive,
    stream: Stream,
}

replay::contract! {
    replayed_kv: Kv,
    replayed_index: Index,
    replayed_archive: Archive,
    replayed_stream: Stream,
}
