//! Links each page of a search or a history to the one before it, by its token.

use foldhash::HashMap;
use meridian_model::query::Search;
use meridian_model::{Position, codec, limits};

use crate::findings::{Findings, breach};
use crate::record::{Cursor, Frame, Kind, Page};

/// A page that weighs less than this has no excuse for being short. A full one stops just before
/// what would overfill it, and the record spells numbers in fewer bytes than a store counts.
const ROOMY_BYTES: usize = limits::PAGE_BYTES / 2;
/// What each hit, change or attribute weighs beyond its bytes.
const ITEM_BYTES: usize = 96;

pub(crate) struct Linked<'r> {
    pub frame: Frame<'r>,
    pub position: Position,
    pub page: Page<'r>,
    /// At the search, or the entity's key.
    pub query: Cursor<'r>,
    /// An earlier index in the same list. `None` for a first page, and for one whose token came
    /// from outside the record.
    pub previous: Option<usize>,
}

pub(crate) fn link<'r>(mut frames: Vec<Frame<'r>>) -> Vec<Linked<'r>> {
    frames.sort_by_key(|frame| (frame.head.clock, frame.head.sent));
    let mut givers = HashMap::default();
    let linked = frames.into_iter().enumerate().map(|(index, frame)| {
        let mut body = frame.body;
        let (page, query) = (body.take::<Page<'r>>(), body);
        let asked = match frame.head.kind {
            Kind::Search => codec::encode(&body.take::<Search>()),
            _ => codec::encode(body.take::<&str>()),
        };
        let previous = page.token.and_then(|token| givers.get(&(asked.clone(), token)).copied());
        if let Some(next) = page.next {
            givers.insert((asked, next), index);
        }
        let position = frame.position().expect("only answered pages are listed");
        Linked { frame, position, page, query, previous }
    });
    linked.collect()
}

impl Linked<'_> {
    pub(crate) fn check_shape(&self, length: usize, all: &[Self], findings: &Findings) {
        let Page { limit, next, .. } = self.page;
        check_length(&self.frame, length, length, limit, next.is_some(), findings);
        if let Some(previous) = self.previous.map(|index| &all[index])
            && previous.position != self.position
        {
            let involved = [previous.frame.spot, self.frame.spot];
            breach!(findings, WrongPage, involved, "a later page is at another position");
        }
    }
}

/// `items` is its length again, or for a scan the number of its attributes.
pub(crate) fn check_length(
    page: &Frame<'_>,
    length: usize,
    items: usize,
    limit: u32,
    more: bool,
    findings: &Findings,
) {
    let weight = page.body.bytes().len() + ITEM_BYTES * items;
    let short = more && length < limit as usize && weight < ROOMY_BYTES;
    if short || length > limit as usize {
        let rest = if more { "is not the last" } else { "is the last" };
        breach!(findings, WrongPage, [page.spot], "it has {length} of {limit}, and {rest}");
    }
}
