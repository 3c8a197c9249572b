//! A request comes after all that had been seen before it was sent, and all that it carried.

use crate::BreachKind;
use crate::facts::{Fact, FactWriter};
use crate::findings::{BreachCollector, breach};
use crate::rebuild::request::Placed;
use crate::record::{Frame, FrameOffset, RecordedHistory};

impl Placed {
    /// Regional acks have no positions of their own, so they are left to the slice.
    pub(crate) fn check(
        &self,
        record: &RecordedHistory,
        findings: &BreachCollector,
        facts: &mut FactWriter<'_>,
    ) {
        let Self { position, first, region, is_repeated } = *self;
        let Frame { head, .. } = record.frame(first);
        facts.emit(position, &head, &Fact::Placed { region, is_repeated });
        if position <= head.seen {
            let seen = head.seen;
            breach!(findings, RealTime, [first], "it is at {position}, but {seen} had been seen");
        }
        let Some(mark) = &head.carried else { return };
        if position <= mark.position {
            return breach!(findings, BeforeBookmark, [first], "it is at {position}");
        }
        for &block in &mark.unmerged {
            let covers = Fact::Covers { block, or_else: BreachKind::BeforeBookmark };
            facts.emit(position.previous(), &head, &covers);
        }
    }
}

/// However often the import was asked for, it has one position.
pub(crate) fn emit_import(
    record: &RecordedHistory,
    answers: &[FrameOffset],
    findings: &BreachCollector,
    facts: &mut FactWriter<'_>,
) {
    let first = answers.iter().map(|offset| record.frame(*offset)).min_by_key(|it| it.head.sent);
    if let Some((position, first)) = first.and_then(|it| Some((it.position()?, it.offset))) {
        Placed { position, first, region: None, is_repeated: false }.check(record, findings, facts);
    }
}
