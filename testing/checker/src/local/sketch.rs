//! What must be known of a run as a whole before any of it is checked. All of it is small.

use std::collections::BTreeMap;

use meridian_model::query::KeyFilter;
use meridian_model::{Instant, Position, WriteIntent, WriteTarget, codec};
use serde::{Deserialize, Serialize};

use super::reuse::ReuseCandidates;
use crate::prefix_max::PrefixMax;
use crate::rebuild::coverage::Watches;
use crate::rebuild::pages::entity_bytes;
use crate::rebuild::timeline::Timeline;
use crate::rebuild::transactions::{outcome_of, transaction_of};
use crate::record::{Frame, FrameCursor, FrameKind, RecordedHistory};
use crate::slicing::UsedPositions;

/// Of one machine's spool. Its prefix maxima rise with each fold, and not with each answer.
#[derive(Default)]
pub(crate) struct Sketch {
    /// Positions named by any answer, by the time on this machine's clock.
    pub seen: PrefixMax,
    /// Positions of global acks and commits.
    pub acked: PrefixMax,
    /// Kept whole, since a page must be linked to those before it.
    pub searches: RecordedHistory,
    pub suspects: ReuseCandidates,
    /// The size of the largest entity that scans have listed, for each position that has had one.
    largest_scanned: BTreeMap<Position, usize>,
    /// Writes with a `from` target, encoded without it, and when each was first sent.
    untargeted: BTreeMap<Vec<u8>, Instant>,
    overview: RunOverview,
}

/// Of all the machines' spools.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RunOverview {
    pub bytes: u64,
    pub threads: u64,
    /// Those that any answer named.
    pub positions: UsedPositions,
    /// The position of the final reads.
    pub end: Option<Position>,
    pub watches: Watches,
    /// Writes that may have gone to any entity, somewhere after a position.
    untargeted: Vec<(WriteIntent, Position)>,
}

impl Sketch {
    pub(crate) fn add(&mut self, record: &RecordedHistory) {
        self.overview.bytes += record.bytes() as u64;
        record.frames().for_each(|frame| self.add_frame(&frame));
    }

    fn add_frame(&mut self, frame: &Frame<'_>) {
        let is_ack = match frame.head.kind {
            FrameKind::Transact => self.add_transaction(frame),
            FrameKind::Invalid => return self.suspects.add(frame),
            kind => kind == FrameKind::GlobalWrite,
        };
        let Some(position) = frame.position() else { return };
        match frame.head.kind {
            FrameKind::Verify | FrameKind::Garbled => return,
            // Only an empty log takes an import, so no write can hide before it.
            FrameKind::Import => {
                self.overview.watches.add(KeyFilter::default(), Position::ZERO, position)
            }
            FrameKind::Scan => self.add_scan(frame, position),
            FrameKind::Search => self.searches.copy(frame),
            FrameKind::Events => {
                let (filter, after) = delivered(&mut { frame.body }, position);
                if position <= after {
                    // It only echoes the question, and tells nothing about the log.
                    return;
                }
                self.overview.watches.add(filter, after, position);
            }
            _ => {}
        }
        let answered = frame.head.answered.as_micros();
        self.seen.raise(answered, position);
        if is_ack {
            self.acked.raise(answered, position);
        }
        self.overview.positions.note(position);
        self.overview.end = self.overview.end.max(frame.head.closing.then_some(position));
    }

    fn add_scan(&mut self, frame: &Frame<'_>, position: Position) {
        let mut body = frame.body;
        body.take::<(KeyFilter, Option<&str>, u32, bool)>();
        let sizes = body.items().map(|(_, (key, state))| entity_bytes(key, &state));
        self.note_scanned(position, sizes.max().unwrap_or(0));
    }

    fn note_scanned(&mut self, position: Position, bytes: usize) {
        let largest = self.largest_scanned.entry(position).or_default();
        *largest = bytes.max(*largest);
    }

    /// Among all the pages at this one's position.
    pub(crate) fn largest_scanned(&self, page: &Frame<'_>) -> usize {
        page.position().and_then(|at| self.largest_scanned.get(&at).copied()).unwrap_or(0)
    }

    /// Returns whether it was answered with a commit.
    fn add_transaction(&mut self, frame: &Frame<'_>) -> bool {
        let committed = outcome_of(frame).is_some_and(|outcome| outcome.is_committed());
        if committed || frame.head.is_unknown() {
            let writes = transaction_of(frame).writes.into_iter();
            for intent in writes.filter(|intent| matches!(intent.target, WriteTarget::From(_))) {
                let intent = WriteIntent { target: WriteTarget::Key("".into()), ..intent };
                self.note_untargeted(codec::encode(&intent).into(), frame.head.sent);
            }
        }
        committed
    }

    fn note_untargeted(&mut self, intent: Vec<u8>, sent: Instant) {
        let first = self.untargeted.entry(intent).or_insert(sent);
        *first = sent.min(*first);
    }

    pub(crate) fn sum(sketches: Vec<Self>) -> Self {
        let mut sum = Self::default();
        for sketch in sketches {
            sum.seen.add(sketch.seen);
            sum.acked.add(sketch.acked);
            sketch.searches.frames().for_each(|frame| sum.searches.copy(&frame));
            sketch.suspects.invalid.frames().for_each(|frame| sum.suspects.add(&frame));
            sketch.untargeted.into_iter().for_each(|(it, sent)| sum.note_untargeted(it, sent));
            sketch.largest_scanned.into_iter().for_each(|(at, bytes)| sum.note_scanned(at, bytes));
            sum.overview.add(sketch.overview);
        }
        sum
    }

    /// Takes out what the other machines need to know.
    pub(crate) fn overview(&mut self, threads: usize) -> RunOverview {
        let untargeted = self.untargeted.iter().map(|(intent, sent)| {
            let after = self.seen.before(sent.as_micros());
            (codec::decode(intent).expect("it was encoded here"), after)
        });
        let (untargeted, threads) = (untargeted.collect(), threads as u64);
        self.overview.watches.chain();
        RunOverview { untargeted, threads, ..std::mem::take(&mut self.overview) }
    }
}

impl RunOverview {
    pub(crate) fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.threads += other.threads;
        self.positions.add(other.positions);
        self.end = self.end.max(other.end);
        self.watches.extend(other.watches);
        self.untargeted.extend(other.untargeted);
    }

    /// The writes with a `from` target, as unplaced writes for a partition that cannot resolve
    /// them.
    pub(crate) fn untargeted(&self) -> Timeline {
        let mut untargeted = Timeline::default();
        for (intent, after) in &self.untargeted {
            untargeted.add_intent(intent, *after);
        }
        untargeted
    }
}

/// Takes a delivery's filter, and the position after which it claims to be complete.
pub(super) fn delivered(body: &mut FrameCursor<'_>, through: Position) -> (KeyFilter, Position) {
    let (filter, after): (KeyFilter, Option<Position>) = body.take();
    let first = || body.entries().next().map(|(_, head, _)| head.position.previous());
    (filter, after.or_else(first).unwrap_or(through))
}
