//! Reads every frame of a partition once, and sorts offsets into lists for the later steps.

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

/// One entity, as a final read showed it.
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
    pub observed_writes: Vec<ObservedWrite>,
    pub closing: Vec<FinalRead>,
    imported_at: Position,
}

impl FrameIndex {
    pub(crate) fn of(record: &RecordedHistory, imported_at: Position) -> Self {
        let mut index = Self { imported_at, ..Self::default() };
        record.frames().for_each(|frame| index.add(&frame));
        index
    }

    fn add(&mut self, frame: &Frame<'_>) {
        let (offset, mut body) = (frame.offset, frame.body);
        match frame.head.kind {
            FrameKind::GlobalWrite | FrameKind::RegionalWrite => self.writes.push(offset),
            FrameKind::Transact => self.transactions.push(offset),
            FrameKind::Import => self.imports.push(offset),
            FrameKind::Search => self.searches.push(offset),
            FrameKind::Read => self.reads.push(offset),
            FrameKind::Scan => self.scans.push(offset),
            FrameKind::History => {
                self.histories.push(offset);
                body.take::<(RecordedPage<'_>, &str)>();
                self.add_observed_writes(body);
            }
            FrameKind::Events => {
                body.take::<(KeyFilter, Option<Position>)>();
                self.add_observed_writes(body);
            }
            FrameKind::Verify | FrameKind::Garbled | FrameKind::Invalid => {
                unreachable!("these are not routed")
            }
        }
        if frame.head.closing && matches!(frame.head.kind, FrameKind::Read | FrameKind::Scan) {
            self.add_final_reads(frame);
        }
    }

    fn add_observed_writes(&mut self, body: FrameCursor<'_>) {
        for (entry, _, writes) in body.entries().filter(|entry| entry.1.position > self.imported_at)
        {
            self.observed_writes
                .extend(writes.into_iter().map(|(write, _)| ObservedWrite { entry, write }));
        }
    }

    fn add_final_reads(&mut self, frame: &Frame<'_>) {
        let (mut body, mut asked) = (frame.body, Vec::new());
        if frame.head.kind == FrameKind::Scan {
            body.take::<(KeyFilter, Option<&str>, Option<&str>)>();
        } else {
            for _ in 0..body.take::<usize>() {
                asked.push(body.offset());
                body.take::<(&str, Selection)>();
            }
        }
        for (index, (state, _)) in body.items::<(&str, StateRef<'_>)>().enumerate() {
            let asked = asked.get(index).copied();
            self.closing.push(FinalRead { frame: frame.offset, asked, state });
        }
    }
}
