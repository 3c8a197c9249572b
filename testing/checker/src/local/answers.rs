//! An answer's position and bookmark, against what was asked and against real time.
//!
//! Bookmarks are checked by induction. Each one returned must cover the one sent and the reply;
//! each request must come after what the one it carries covers. Together these hold along any
//! chain, however bookmarks are joined or handed between clients.

use meridian_model::Position;
use meridian_model::api::Code;
use meridian_model::query::Digest;

use crate::BreachKind;
use crate::facts::{Fact, FactWriter};
use crate::findings::{BreachCollector, breach};
use crate::prefix_max::PrefixMax;
use crate::record::{Frame, FrameKind, RecordedBookmark, RecordedError, SnapshotChoice};

/// `acked` has the global acks on the frame's clock.
pub(super) fn check(
    frame: &Frame<'_>,
    acked: &PrefixMax,
    findings: &BreachCollector,
    facts: &mut FactWriter<'_>,
) {
    if let Err(RecordedError { code: Code::TooOld, kept }) = frame.head.answer
        && let SnapshotChoice::Exactly(asked) = frame.head.snapshot
        && kept.is_none_or(|(oldest, newest)| oldest <= asked && asked <= newest)
    {
        breach!(findings, WrongSnapshot, [frame.offset], "too old, but the range kept is {kept:?}");
    }
    if let Some(position) = frame.position() {
        check_snapshot(frame, position, acked, findings, facts);
    }
    if let Some(returned) = &frame.head.returned {
        check_bookmark(frame, returned, findings, facts);
    }
}

fn check_snapshot(
    Frame { offset, head, .. }: &Frame<'_>,
    position: Position,
    acked: &PrefixMax,
    findings: &BreachCollector,
    facts: &mut FactWriter<'_>,
) {
    match head.snapshot {
        SnapshotChoice::Implied => return,
        SnapshotChoice::Exactly(asked) if position == asked => return,
        SnapshotChoice::Recent => {}
        SnapshotChoice::AtLeast(asked) if position >= asked => {}
        SnapshotChoice::Exactly(asked) | SnapshotChoice::AtLeast(asked) => {
            return breach!(findings, WrongSnapshot, [*offset], "it asked for {asked}");
        }
        SnapshotChoice::Latest => {
            let acked = acked.before(head.sent.as_micros());
            if position < acked {
                breach!(findings, StaleLatest, [*offset], "it lacks {acked}, which had been acked");
            }
        }
    }
    let Some(mark) = &head.carried else { return };
    if position < mark.position {
        return breach!(findings, WentBack, [*offset], "its bookmark covers {}", mark.position);
    }
    for &block in &mark.unmerged {
        facts.emit(position, head, &Fact::Covers { block, or_else: BreachKind::MissedOwnWrite });
    }
}

fn check_bookmark(
    frame: &Frame<'_>,
    returned: &RecordedBookmark,
    findings: &BreachCollector,
    facts: &mut FactWriter<'_>,
) {
    let (head, carried) = (&frame.head, frame.head.carried.as_ref());
    let reply =
        frame.position().filter(|_| !matches!(head.kind, FrameKind::Events | FrameKind::Verify));
    let due = reply.max(carried.map(|mark| mark.position)).unwrap_or_default();
    if head.foreign {
        breach!(findings, WrongBookmark, [frame.offset], "it carried another cluster's bookmark");
    } else if returned.position < due {
        breach!(findings, WrongBookmark, [frame.offset], "{returned:?} does not cover {due}");
    }
    let dropped = carried.iter().flat_map(|mark| &mark.unmerged).filter(|block| {
        !returned.unmerged.iter().any(|it| it.origin == block.origin && it.number >= block.number)
    });
    for &block in dropped {
        let covers = Fact::Covers { block, or_else: BreachKind::WrongBookmark };
        facts.emit(returned.position, head, &covers);
    }
}

/// Every store that gives a sum gives the same one.
pub(super) fn check_digests(frame: &Frame<'_>, findings: &BreachCollector) {
    let digests: Vec<Digest> = { frame.body }.take();
    let agree = |nth: usize| {
        let sums = digests.iter().filter_map(|it| it.sums()[nth]);
        sums.clone().min() == sums.max()
    };
    if !(0..Digest::NAMES.len()).all(agree) {
        breach!(findings, StoresDisagree, [frame.offset], "{digests:?}");
    }
}
