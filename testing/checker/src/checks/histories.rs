//! A history has every write to its entity through its position, once and in order.
//!
//! That it has nothing else was checked when its entries were placed.

use meridian_model::Position;

use crate::findings::{BreachCollector, breach};
use crate::rebuild::coverage::Coverage;
use crate::rebuild::log::RebuiltLog;
use crate::rebuild::pages::{LinkedPage, PageFill, UNSEEN_BYTES, change_bytes, link};
use crate::record::{FrameOffset, RecordedHistory, WriteRef};

/// One page, and the range of the log that it claims to show.
struct HistoryPage<'r> {
    key: &'r str,
    entries: Vec<(Position, WriteRef<'r>)>,
    /// `None` on a first page, which begins with the import.
    after: Option<Position>,
    through: Position,
    at: Position,
}

fn entries<'r>(page: &LinkedPage<'r>) -> (&'r str, Vec<(Position, WriteRef<'r>)>) {
    let mut body = page.query;
    let key = body.take();
    (key, body.entries().map(|(_, head, writes)| (head.position, writes[0].1)).collect())
}

impl<'r> HistoryPage<'r> {
    fn of(page: &LinkedPage<'r>, all: &[LinkedPage<'r>]) -> Self {
        let last = |entries: &[(Position, WriteRef<'_>)]| entries.last().map(|(at, _)| *at);
        let left_off = page.previous.and_then(|previous| last(&entries(&all[previous]).1));
        let (key, entries) = entries(page);
        let begins = entries.first().map_or(page.position, |(at, _)| at.previous());
        let after = page.page.token.map(|_| left_off.unwrap_or(begins));
        let through = match page.page.next {
            Some(_) => last(&entries).or(after).unwrap_or_default().min(page.position),
            None => page.position,
        };
        Self { key, entries, after, through, at: page.position }
    }

    fn check(&self, offset: FrameOffset, log: &RebuiltLog<'_>, findings: &BreachCollector) {
        let entity = log.entity(self.key);
        let mut last = self.after;
        for (at, written) in &self.entries {
            if Some(*at) <= last || *at > self.through || written.entity != self.key {
                breach!(findings, WrongHistory, [offset], "{at} does not belong after {last:?}");
            }
            last = Some(*at);
        }
        let imported_at = log.setup.imported_at();
        let due = entity.imported().filter(|_| self.after.is_none() && self.at >= imported_at);
        let due =
            due.map(|it| WriteRef { entity: self.key, removed: false, changes: it.as_bytes() });
        let due = due.map(|write| (imported_at, write));
        let got = self.entries.iter().copied().find(|(at, _)| *at <= imported_at);
        if due.map(|(at, it)| (at, it.content())) != got.map(|(at, it)| (at, it.content())) {
            breach!(findings, WrongHistory, [offset], "the import is {due:?}, not {got:?}");
        }
        let mut shown: Vec<Position> = self.entries.iter().map(|(at, _)| *at).collect();
        shown.sort_unstable();
        let changes = entity.changes();
        let due = &changes[changes.partition_point(|it| Some(it.position) <= self.after)..];
        let mut due = due.iter().take_while(|change| change.position <= self.through);
        if let Some(missed) = due.find(|change| shown.binary_search(&change.position).is_err()) {
            breach!(findings, WrongHistory, [offset, missed.by], "it lacks {}", missed.position);
        }
    }
}

fn linked<'r>(record: &'r RecordedHistory, offsets: &[FrameOffset]) -> Vec<LinkedPage<'r>> {
    link(offsets.iter().map(|offset| record.frame(*offset)).collect())
}

pub(crate) fn add_coverage(
    record: &RecordedHistory,
    offsets: &[FrameOffset],
    coverage: &mut Coverage,
) {
    let pages = linked(record, offsets);
    for HistoryPage { key, after, through, .. } in
        pages.iter().map(|page| HistoryPage::of(page, &pages))
    {
        coverage.add_history(key, after.unwrap_or_default(), through);
    }
}

pub(crate) fn check(log: &RebuiltLog<'_>, offsets: &[FrameOffset], findings: &BreachCollector) {
    let pages = linked(&log.record, offsets);
    let mut next_bytes = vec![UNSEEN_BYTES; pages.len()];
    for (page, previous) in pages.iter().filter_map(|page| Some((page, page.previous?))) {
        next_bytes[previous] = entries(page).1.first().map_or(0, |(_, it)| change_bytes(*it));
    }
    for (page, next) in pages.iter().zip(next_bytes) {
        let history = HistoryPage::of(page, &pages);
        let filled: usize = history.entries.iter().map(|(_, it)| change_bytes(*it)).sum();
        let fill = PageFill { items: history.entries.len(), bytes: filled + next };
        page.check_shape(fill, &pages, findings);
        history.check(page.frame.offset, log, findings);
        let start_is_known = page.page.token.is_none() || page.previous.is_some();
        findings.note_certainty(start_is_known, |tally| &mut tally.histories);
    }
}
