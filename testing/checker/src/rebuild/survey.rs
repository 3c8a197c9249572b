//! Reads every frame of a share once, and sorts spots into lists for the later steps.

use meridian_model::query::Filter;
use meridian_model::{Position, Selection};

use crate::record::{Cursor, Frame, Kind, Page, Record, Spot, StateRef};

/// One write, as an event or a history showed it.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub entry: Spot,
    pub write: Spot,
}

/// One entity, as a closing read showed it.
#[derive(Clone, Copy)]
pub(crate) struct Closing {
    pub frame: Spot,
    /// `None` in a scan, which shows every attribute.
    pub asked: Option<Spot>,
    pub state: Spot,
}

#[derive(Default)]
pub(crate) struct Survey {
    pub writes: Vec<Spot>,
    pub transactions: Vec<Spot>,
    pub imports: Vec<Spot>,
    pub reads: Vec<Spot>,
    pub scans: Vec<Spot>,
    pub searches: Vec<Spot>,
    pub histories: Vec<Spot>,
    pub sightings: Vec<Sighting>,
    pub closing: Vec<Closing>,
}

impl Survey {
    pub(crate) fn of(record: &Record) -> Self {
        let mut survey = Self::default();
        record.frames().for_each(|frame| survey.add(&frame));
        survey
    }

    fn add(&mut self, frame: &Frame<'_>) {
        let (spot, mut body) = (frame.spot, frame.body);
        match frame.head.kind {
            Kind::GlobalWrite | Kind::RegionalWrite => self.writes.push(spot),
            Kind::Transact => self.transactions.push(spot),
            Kind::Import => self.imports.push(spot),
            Kind::Search => self.searches.push(spot),
            Kind::Read => self.reads.push(spot),
            Kind::Scan => self.scans.push(spot),
            Kind::History => {
                self.histories.push(spot);
                body.take::<(Page<'_>, &str)>();
                self.add_sightings(body);
            }
            Kind::Events => {
                body.take::<(Filter, Option<Position>)>();
                self.add_sightings(body);
            }
            Kind::Verify | Kind::Garbled | Kind::Invalid => unreachable!("these are not dealt"),
        }
        if frame.head.closing && matches!(frame.head.kind, Kind::Read | Kind::Scan) {
            self.add_closing(frame);
        }
    }

    fn add_sightings(&mut self, body: Cursor<'_>) {
        for (entry, _, writes) in body.entries().filter(|entry| entry.1.position > Position::ZERO) {
            self.sightings.extend(writes.into_iter().map(|(write, _)| Sighting { entry, write }));
        }
    }

    fn add_closing(&mut self, frame: &Frame<'_>) {
        let (mut body, mut asked) = (frame.body, Vec::new());
        if frame.head.kind == Kind::Scan {
            body.take::<(Filter, Option<&str>, Option<&str>)>();
        } else {
            for _ in 0..body.take::<usize>() {
                asked.push(body.spot());
                body.take::<(&str, Selection)>();
            }
        }
        for (index, (state, _)) in body.items::<(&str, StateRef<'_>)>().enumerate() {
            self.closing.push(Closing {
                frame: frame.spot,
                asked: asked.get(index).copied(),
                state,
            });
        }
    }
}
