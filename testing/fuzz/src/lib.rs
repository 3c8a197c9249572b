//! Everything that decodes bytes from a network or a disk, as a list of [`TARGETS`].
//!
//! A target is given mutations of real input, and must neither panic nor allocate without bound.
//! Where a checksum would reject nearly all of them, the target recomputes it first. `cargo test` runs
//! each for a moment, and `guided/` runs the same ones under libFuzzer.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "some targets are files")]

mod clients;
mod mutate;
mod peers;
mod recording;
mod stores;
mod texts;
mod wire;

pub use mutate::mutate;

pub struct FuzzTarget {
    pub name: &'static str,
    /// Good inputs, to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Whether the input got past the decoder, to whatever uses its result.
    pub run: fn(&[u8]) -> bool,
    /// How many inputs make a second or two.
    pub rounds: u32,
}

pub const TARGETS: &[FuzzTarget] = &[
    wire::HELLO,
    wire::FRAME,
    wire::RECORD,
    peers::MESSAGE,
    clients::JSON,
    clients::SESSION,
    clients::RESPONSE,
    clients::TOKEN,
    stores::FEED,
    stores::CHECKPOINT,
    stores::FILE,
    texts::RECIPE,
    texts::CLUSTER,
    texts::WORKLOAD,
];

/// What [`meridian_model::codec::seal`] would give for a value that encodes to `body`.
fn seal(format: meridian_model::Format, body: &[u8]) -> Vec<u8> {
    let versioned = Vec::from_iter(format.header().chain(body.iter().copied()));
    [&versioned[..], &crc32c::crc32c(&versioned).to_le_bytes()].concat()
}

/// Of a format that carries no others.
fn unseal(sealed: &[u8]) -> &[u8] {
    &sealed[1..sealed.len() - 4]
}
