//! Every format that outlives a process or passes between two, each with a version of its own.
//!
//! A build reads a range of versions of each. It refuses any other by name, and never takes one for
//! corruption. It writes the version of its cluster's [`Edition`]. Golden files hold each version's
//! shape and bytes: `docs/internals/formats.md` says how to change one.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Edition, Editions, StoreKind};

/// The formats whose versions are one higher in edition 2 than in 1, besides `peer` and `folder`.
const RAISED_BY_EDITION_2: &[Format] = &[Format::Checkpoints, Format::PageToken];

/// The formats whose versions are one higher in edition 3 than in 2, besides `peer` and `folder`.
const RAISED_BY_EDITION_3: &[Format] = &[
    Format::Records,
    Format::Checkpoints,
    Format::KV,
    Format::INDEX,
    Format::ARCHIVE,
    Format::STREAM,
    Format::Postgres,
    Format::PageToken,
];

/// The formats whose versions are one higher in edition 4 than in 3, besides `peer` and `folder`.
const RAISED_BY_EDITION_4: &[Format] = &[Format::Records, Format::Checkpoints];

/// What each edition after the first has raised.
pub(crate) const RAISED: &[&[Format]] = &[
    RAISED_BY_EDITION_2,
    RAISED_BY_EDITION_3,
    RAISED_BY_EDITION_4,
    #[cfg(feature = "next-release")]
    crate::next_release::RAISED,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// The hello, the frames and the messages between nodes.
    Peer,
    /// What is written on tapes.
    Records,
    /// The state that roles keep beside their tapes, and pass to their peers.
    Checkpoints,
    /// The files in which a hub or a stripe replica keeps its tapes.
    Log,
    /// The owner files of a data folder and of its roles' folders, and the names of those.
    Folder,
    /// The manifest and the tables of the stores' engine, whatever rows they hold.
    Tables,
    /// What one kind of store keeps, which is also what it seeds another copy with.
    Store(StoreKind),
    /// A key-value copy's tables in PostgreSQL.
    Postgres,
    Bookmark,
    PageToken,
    Stamp,
    /// The frames of the Rust client's upgraded connection.
    Session,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it has version {found} of the {} format, and this build reads only {}",
    format.name(),
    format.readable_in_words()
)]
pub struct UnknownVersion {
    pub format: Format,
    pub found: u8,
}

impl UnknownVersion {
    /// Whether it is an older version of a store that can be rebuilt from the archive, so that no
    /// code need be kept to read it.
    pub fn is_replaced_by_replay(self) -> bool {
        matches!(self.format, Format::Store(kind) if kind.is_replayable())
            && self.found < self.format.newest()
    }
}

impl Format {
    const KV: Self = Self::Store(StoreKind::Kv);
    const INDEX: Self = Self::Store(StoreKind::Index);
    const ARCHIVE: Self = Self::Store(StoreKind::Archive);
    const STREAM: Self = Self::Store(StoreKind::Stream);

    /// Its name, the oldest version that this build reads, and its version in edition 1.
    const fn name_and_versions(self) -> (&'static str, u8, u8) {
        match self {
            Self::Peer => ("peer", 9, 8),
            Self::Records => ("records", 6, 7),
            Self::Checkpoints => ("checkpoints", 7, 8),
            Self::Log => ("log", 6, 6),
            Self::Folder => ("folder", 5, 5),
            Self::Tables => ("tables", 4, 4),
            Self::Store(StoreKind::Kv) => ("kv", 6, 7),
            Self::Store(StoreKind::Index) => ("index", 7, 7),
            Self::Store(StoreKind::Archive) => ("archive", 6, 7),
            Self::Store(StoreKind::Stream) => ("stream", 6, 7),
            Self::Postgres => ("postgres", 6, 7),
            Self::Bookmark => ("bookmark", 6, 6),
            Self::PageToken => ("page-token", 6, 7),
            Self::Stamp => ("stamp", 1, 1),
            Self::Session => ("session", 6, 6),
        }
    }

    pub const fn name(self) -> &'static str {
        self.name_and_versions().0
    }

    /// The version to write now. It may rise at any time, so ask once for each thing written.
    pub fn version(self) -> u8 {
        let Editions { required, written } = Editions::in_force();
        self.version_in(if self.shuts_out_old_builds() { required } else { written })
    }

    pub fn readable(self) -> RangeInclusive<u8> {
        self.name_and_versions().1..=self.newest()
    }

    fn newest(self) -> u8 {
        self.version_in(Edition::NEWEST)
    }

    pub fn version_in(self, edition: Edition) -> u8 {
        let editions = RAISED.iter().take(usize::from(edition.0.saturating_sub(1)));
        let raises = editions.map(|it| u8::from(self.shuts_out_old_builds() || it.contains(&self)));
        self.name_and_versions().2 + raises.sum::<u8>()
    }

    /// Every edition raises these, as soon as it is required.
    fn shuts_out_old_builds(self) -> bool {
        matches!(self, Self::Peer | Self::Folder)
    }

    fn readable_in_words(self) -> String {
        match self.readable().into_inner() {
            (oldest, newest) if oldest == newest => format!("version {newest}"),
            (oldest, newest) => format!("versions {oldest} to {newest}"),
        }
    }

    /// The formats that this one contains. Its header states their versions too, so that a folder
    /// or a peer is refused as a whole, before any part has been used.
    pub const fn carries(self) -> &'static [Self] {
        use Format::{Checkpoints, Log, Records, Tables};
        match self {
            Self::Peer => {
                &[Records, Checkpoints, Self::KV, Self::INDEX, Self::ARCHIVE, Self::STREAM]
            }
            Self::Log => &[Records, Checkpoints],
            Self::Folder => &[
                Log,
                Records,
                Checkpoints,
                Tables,
                Self::KV,
                Self::INDEX,
                Self::ARCHIVE,
                Self::STREAM,
            ],
            _ => &[],
        }
    }

    /// Its own version, and then that of each format that it carries.
    pub fn header(self) -> impl Iterator<Item = u8> {
        self.with_carried().map(Self::version)
    }

    /// Checks a [`Format::header`], and gives the bytes after it; or `None` if it is cut short.
    pub fn strip_header(self, mut bytes: &[u8]) -> Result<Option<&[u8]>, UnknownVersion> {
        for format in self.with_carried() {
            let Some(found) = bytes.split_off_first() else { return Ok(None) };
            match format.check(*found) {
                Err(older) if self == Self::Folder && older.is_replaced_by_replay() => {}
                checked => checked?,
            }
        }
        Ok(Some(bytes))
    }

    pub fn check(self, found: u8) -> Result<(), UnknownVersion> {
        let is_readable = self.readable().contains(&found);
        if is_readable { Ok(()) } else { Err(UnknownVersion { format: self, found }) }
    }

    fn with_carried(self) -> impl Iterator<Item = Self> {
        [self].into_iter().chain(self.carries().iter().copied())
    }
}

/// Lets a crate register its private encoded types with the golden-file tests.
pub trait FormatRegistry {
    /// `T` is encoded in `format`. Every type that it holds is found from there.
    fn shape<T: Serialize + Deserialize<'static>>(&mut self, format: Format, name: &str);

    /// For bytes that are laid out by hand, or come from a hash.
    fn sample(&mut self, format: Format, name: &str, bytes: &[u8]);
}
