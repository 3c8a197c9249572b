//! A page of a scan has exactly the entities that exist in its range of keys.

use std::cell::Cell;

use meridian_model::query::{EntityState, KeyFilter};
use meridian_model::{Bucket, Key, Position, Selection};

use super::reads::ReadCheck;
use crate::findings::{BreachCollector, breach};
use crate::rebuild::coverage::admits;
use crate::rebuild::log::{EntityHistory, RebuiltLog};
use crate::record::{FrameOffset, RecordedHistory, StateRef};

pub(crate) struct ScanPage {
    pub offset: FrameOffset,
    pub closing: bool,
    at: Position,
    filter: KeyFilter,
    after: Option<Key>,
    /// `None` on the last page, which reaches past every key.
    through: Option<Key>,
    /// Sorted.
    keys: Vec<Key>,
    in_doubt: Cell<bool>,
}

/// Pages in sorted runs. Those in one run do not overlap, so a key is looked up once for each whole
/// scan, and not once for each page.
pub(crate) struct Scans(Vec<Vec<ScanPage>>);

impl Scans {
    pub(crate) fn of(record: &RecordedHistory, offsets: &[FrameOffset]) -> Self {
        let mut pages: Vec<ScanPage> =
            offsets.iter().map(|offset| ScanPage::of(record, *offset)).collect();
        pages.sort_by(|a, b| a.after.cmp(&b.after));
        let mut lanes: Vec<Vec<ScanPage>> = Vec::new();
        for page in pages {
            let ends_before =
                |last: &ScanPage| last.through.is_some() && last.through <= page.after;
            match lanes.iter_mut().find(|lane| lane.last().is_some_and(ends_before)) {
                Some(lane) => lane.push(page),
                None => lanes.push(vec![page]),
            }
        }
        Self(lanes)
    }

    /// The pages which say that `key` does not exist.
    pub(crate) fn omitting<'s>(&'s self, key: &str) -> impl Iterator<Item = &'s ScanPage> {
        let bucket = Bucket::of(key);
        let pages = self.0.iter().filter_map(move |lane| {
            lane[..lane.partition_point(|page| page.after.as_deref() < Some(key))].last()
        });
        pages.filter(move |page| {
            page.through.as_deref().is_none_or(|through| key <= through)
                && admits(&page.filter, key, bucket)
                && page.keys.binary_search_by(|listed| listed.as_str().cmp(key)).is_err()
        })
    }

    pub(crate) fn check(&self, log: &RebuiltLog<'_>, findings: &BreachCollector) {
        if self.0.is_empty() {
            return;
        }
        log.for_each_entity(|entity| {
            self.omitting(entity.key).for_each(|page| page.check_omitted(entity, findings));
        });
        self.0.iter().flatten().for_each(|page| page.check_listed(log, findings));
    }
}

impl ScanPage {
    fn of(record: &RecordedHistory, offset: FrameOffset) -> Self {
        let frame = record.frame(offset);
        let mut body = frame.body;
        let (filter, after, through) = body.take();
        let keys = body.items::<(Key, StateRef<'_>)>().map(|(_, (key, _))| key).collect();
        let at = frame.position().expect("only answered scans are listed");
        let in_doubt = Cell::new(false);
        Self { offset, closing: frame.head.closing, at, filter, after, through, keys, in_doubt }
    }

    fn check_omitted(&self, entity: &EntityHistory<'_>, findings: &BreachCollector) {
        for name in entity.names() {
            if !entity.is_sure(name, self.at) {
                self.in_doubt.set(true);
            } else if let (version, Some(_)) = entity.cell(name, self.at) {
                let involved = entity.involving(self.offset, version);
                return breach!(findings, WrongScan, involved, "it omits {}", entity.key);
            }
        }
    }

    fn check_listed(&self, log: &RebuiltLog<'_>, findings: &BreachCollector) {
        let mut body = log.record.frame(self.offset).body;
        body.take::<(KeyFilter, Option<&str>, Option<&str>)>();
        let read = ReadCheck { offset: self.offset, at: self.at, findings };
        let mut sure = !self.in_doubt.get();
        for (_, (key, state)) in body.items::<(&str, EntityState)>() {
            sure &= read.check(&log.entity(key), &Selection::All, &state);
        }
        findings.note_certainty(sure, |tally| &mut tally.reads);
    }
}
