//! Links each page of a search or a history to the one before it, by its token.

use foldhash::HashMap;
use meridian_model::query::{CellRef, Search};
use meridian_model::{Position, codec, limits};

use crate::findings::{BreachCollector, breach};
use crate::record::{Frame, FrameCursor, FrameKind, RecordedPage, StateRef, WriteRef};

/// What a page counts for each attribute of a scan, each hit and each change, beside its bytes.
/// These are from the documentation, and not from the stores' code.
const ATTRIBUTE_BYTES: usize = 96;
const HIT_BYTES: usize = 32;
const CHANGE_BYTES: usize = 64;

/// The entity or change that did not fit may be missing from the record, if its client asked for no
/// more pages. It is then taken to be this large.
pub(crate) const UNSEEN_BYTES: usize = 16 << 10;

pub(crate) fn entity_bytes(key: &str, state: &StateRef<'_>) -> usize {
    let bytes =
        |(name, _, value, _): CellRef<'_>| Some(ATTRIBUTE_BYTES + name.len() + value?.size());
    key.len() + state.cells().filter_map(bytes).sum::<usize>()
}

pub(crate) fn hit_bytes(key: &str) -> usize {
    HIT_BYTES + key.len()
}

pub(crate) fn change_bytes(written: WriteRef<'_>) -> usize {
    CHANGE_BYTES + written.entity.len() + written.changes.len()
}

/// How full a page is.
#[derive(Clone, Copy)]
pub(crate) struct PageFill {
    pub items: usize,
    /// With the next item, in the kinds of page that end before one that does not fit.
    pub bytes: usize,
}

pub(crate) struct LinkedPage<'r> {
    pub frame: Frame<'r>,
    pub position: Position,
    pub page: RecordedPage<'r>,
    /// At the search, or the entity's key.
    pub query: FrameCursor<'r>,
    /// An earlier index in the same list. `None` for a first page, and for one whose token came
    /// from outside the record.
    pub previous: Option<usize>,
}

pub(crate) fn link<'r>(mut frames: Vec<Frame<'r>>) -> Vec<LinkedPage<'r>> {
    frames.sort_by_key(|frame| (frame.head.clock, frame.head.sent));
    let mut givers = HashMap::default();
    let linked = frames.into_iter().enumerate().map(|(index, frame)| {
        let mut body = frame.body;
        let (page, query) = (body.take::<RecordedPage<'r>>(), body);
        let asked = match frame.head.kind {
            FrameKind::Search => codec::encode(&body.take::<Search>()),
            _ => codec::encode(body.take::<&str>()),
        };
        let previous = page.token.and_then(|token| givers.get(&(asked.clone(), token)).copied());
        if let Some(next) = page.next {
            givers.insert((asked, next), index);
        }
        let position = frame.position().expect("only answered pages are listed");
        LinkedPage { frame, position, page, query, previous }
    });
    linked.collect()
}

impl LinkedPage<'_> {
    pub(crate) fn check_shape(&self, fill: PageFill, all: &[Self], findings: &BreachCollector) {
        check_length(&self.frame, fill, self.page.limit, self.page.next.is_some(), findings);
        if let Some(previous) = self.previous.map(|index| &all[index])
            && previous.position != self.position
        {
            let involved = [previous.frame.offset, self.frame.offset];
            breach!(findings, WrongPage, involved, "a later page is at another position");
        }
    }
}

pub(crate) fn check_length(
    page: &Frame<'_>,
    PageFill { items, bytes }: PageFill,
    limit: u32,
    more: bool,
    findings: &BreachCollector,
) {
    let short = more && items < limit as usize && bytes < limits::PAGE_BYTES;
    if short || items > limit as usize {
        let rest = if more { "is not the last" } else { "is the last" };
        breach!(findings, WrongPage, [page.offset], "it has {items} of {limit}, and {rest}");
    }
}
