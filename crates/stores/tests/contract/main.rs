//! The contract suite, on the four stores. `meridian-postgres` runs it too, with a `disk` of its own.

mod disk;
mod exam;
mod model;
mod rig;
mod suite;
mod traffic;

suite::contract! {
    kv: Kv,
    index: Index,
    archive: Archive,
    stream: Stream,
}
