//! Notices that two copies of the global log differ, by comparing their [`LogHash`]es.
//!
//! Raft rules that out while disks keep what they synced. It can still follow from a restore that
//! nobody declared, a machine resumed from a snapshot of its memory, or a cluster that was founded
//! twice. Nothing here can tell which branch is the right one, so nothing is repaired or deleted.

use std::collections::BTreeSet;

use meridian_model::{FoldNumber, Index, LogHistory, LogId, Peer, Position, Region, codec};
use meridian_protocol::Agreement;
use meridian_protocol::disk::{DiskChange, MetadataKey, RecoveredDisk, TapeId};
use meridian_protocol::records::{self, FoldSpan, LogHash, Watermark};
use serde::{Deserialize, Serialize};

use crate::{CommittedTape, DiskQueue};

/// For the tapes whose records start with a [`FoldSpan`].
impl CommittedTape<'_> {
    /// How the tape ends. `None` if it has been trimmed through its head.
    pub fn mark(self) -> Option<Watermark> {
        let fold = FoldNumber::from(self.head());
        let last = if fold == FoldNumber::ZERO { FoldSpan::default() } else { self.span(fold)? };
        Some(Watermark { fold, position: last.through, hash: last.hash })
    }

    pub fn compare(self, mark: Watermark) -> Agreement {
        let Watermark { fold, position, hash } = mark;
        let log = self.mark().and_then(|own| own.hash.log);
        let is_same = if mark == Watermark::default() || LogId::conflict(log, hash.log) {
            hash == LogHash::default()
        } else if Index::from(fold) > self.head() {
            return Agreement::Ahead;
        } else if let Some(own) = self.span(fold).filter(|own| position <= own.through) {
            (position, hash) == (own.through, own.hash)
        } else if let Some(next) = self.span(fold.next()) {
            let is_partly_applied = next.after < position && position < next.through;
            (position, hash) == (next.after, next.parent) || is_partly_applied && hash == next.hash
        } else {
            let is_trimmed = Index::from(fold) < self.base();
            return if is_trimmed { Agreement::Trimmed } else { Agreement::Ahead };
        };
        if is_same { Agreement::Same } else { Agreement::Different }
    }

    /// The same, but what has been trimmed is compared by `history`, which reaches past the base. A
    /// mark that is then still `Trimmed` has no position that this log lacks. So it is with one
    /// that is [midway](Watermark::midway), which no feed can continue.
    pub fn compare_with(self, history: &LogHistory, mark: Watermark) -> Agreement {
        if let Some(point) = mark.destination() {
            return match history.point(point.position) {
                None if point.position > Position::ZERO => Agreement::Ahead,
                Some(own) if own != point => Agreement::Different,
                _ => Agreement::Trimmed,
            };
        }
        match self.compare(mark) {
            Agreement::Trimmed if history.lacks(mark.point()) => Agreement::Different,
            agreement => agreement,
        }
    }

    /// Whether a rebase onto a log with this history would lose some of this tape's positions.
    pub fn is_forked_from(self, history: &LogHistory) -> bool {
        self.mark().is_some_and(|mark| history.lacks(mark.point()))
    }

    fn span(self, fold: FoldNumber) -> Option<FoldSpan> {
        self.get(fold).map(|record| FoldSpan::of(&record))
    }
}

/// The peers whose log is known to differ from this one. Each stays so until it is known to agree,
/// as it does once its folder has been emptied. Silence clears nobody.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dissenters(BTreeSet<Peer>);

impl Dissenters {
    pub fn recover(tape: TapeId, disk: &RecoveredDisk) -> Self {
        let saved = disk.tapes.get(&tape).and_then(|it| it.metadata.get(&MetadataKey::Dissenters));
        saved.map(|bytes| records::read(bytes)).unwrap_or_default()
    }

    pub fn save(&self, tape: TapeId, disk: &mut DiskQueue) {
        let (key, value) = (MetadataKey::Dissenters, codec::encode(self));
        disk.push(DiskChange::Put { tape, key, value });
        disk.expedite();
    }

    /// Returns whether that is news.
    pub fn note(&mut self, peer: Peer, agreement: Agreement) -> bool {
        match agreement {
            Agreement::Same => self.0.remove(&peer),
            Agreement::Different => self.0.insert(peer),
            Agreement::Ahead | Agreement::Trimmed => false,
        }
    }

    pub fn contains(&self, peer: Peer) -> bool {
        self.0.contains(&peer)
    }

    /// Whether they are a majority of the `lanes` replicas in any region. Fewer are just bad disks,
    /// which find themselves outvoted.
    pub fn outvote(&self, lanes: usize) -> bool {
        let count = |region: Region| self.0.iter().filter(|it| it.region() == region).count();
        self.0.iter().any(|peer| 2 * count(peer.region()) > lanes)
    }
}
