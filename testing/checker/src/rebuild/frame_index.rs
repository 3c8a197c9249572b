//! Reads every frame of a share once, and sorts spots into lists for the later steps.

use meridian_model::query::KeyFilter;
use meridian_model::{Position, Selection};

use crate::record::{
    Frame, FrameCursor, FrameKind, FrameOffset, RecordedHistory, RecordedPage, StateRef,
};

/// One write, as an event or a history showed it.
#[derive(Clone, Copy)]
pub(crate) struct ObservedWrite {
    pub entry: FrameOffset,
    pub write: FrameOffset,
}

/// One entity, as a closing read showed it.
#[derive(Clone, Copy)]
pub(crate) struct FinalRead {
    pub frame: FrameOffset,
    /// `None` in a scan, which shows every attribute.
    pub asked: Option<FrameOffset>,
    pub state: FrameOffset,
}

#[derive(Default)]
pub(crate) struct FrameIndex {
    pub writes: Vec<FrameOffset>,
    pub transactions: Vec<FrameOffset>,
    pub imports: Vec<FrameOffset>,
    pub reads: Vec<FrameOffset>,
    pub scans: Vec<FrameOffset>,
    pub searches: Vec<FrameOffset>,
    pub histories: Vec<FrameOffset>,
    pub sightings: Vec<ObservedWrite>,
    pub closing: Vec<FinalRead>,
}

impl FrameIndex {
    pub(crate) fn of(record: &RecordedHistory) -> Self {
        let mut survey = Self::default();
        record.frames().for_each(|frame| survey.add(&frame));
        survey
    }

    fn add(&mut self, frame: &Frame<'_>) {
        let (spot, mut body) = (frame.spot, frame.body);
        match frame.head.kind {
            FrameKind::GlobalWrite | FrameKind::RegionalWrite => self.writes.push(spot),
            FrameKind::Transact => self.transactions.push(spot),
            FrameKind::Import => self.imports.push(spot),
            FrameKind::Search => self.searches.push(spot),
            FrameKind::Read => self.reads.push(spot),
            FrameKind::Scan => self.scans.push(spot),
            FrameKind::History => {
                self.histories.push(spot);
                body.take::<(RecordedPage<'_>, &str)>();
                self.add_sightings(body);
            }
            FrameKind::Events => {
                body.take::<(KeyFilter, Option<Position>)>();
                self.add_sightings(body);
            }
            FrameKind::Verify | FrameKind::Garbled | FrameKind::Invalid => {
                unreachable!("these are not dealt")
            }
        }
        if frame.head.closing && matches!(frame.head.kind, FrameKind::Read | FrameKind::Scan) {
            self.add_closing(frame);
        }
    }

    fn add_sightings(&mut self, body: FrameCursor<'_>) {
        for (entry, _, writes) in body.entries().filter(|entry| entry.1.position > Position::ZERO) {
            self.sightings
                .extend(writes.into_iter().map(|(write, _)| ObservedWrite { entry, write }));
        }
    }

    fn add_closing(&mut self, frame: &Frame<'_>) {
        let (mut body, mut asked) = (frame.body, Vec::new());
        if frame.head.kind == FrameKind::Scan {
            body.take::<(KeyFilter, Option<&str>, Option<&str>)>();
        } else {
            for _ in 0..body.take::<usize>() {
                asked.push(body.spot());
                body.take::<(&str, Selection)>();
            }
        }
        for (index, (state, _)) in body.items::<(&str, StateRef<'_>)>().enumerate() {
            self.closing.push(FinalRead {
                frame: frame.spot,
                asked: asked.get(index).copied(),
                state,
            });
        }
    }
}
